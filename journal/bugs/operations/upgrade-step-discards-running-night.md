# Adding `data.overlap` discarded or blocked a running night

- **Found by:** an independent test of upgrades.
- **How it showed:** A night of 0.3.0 trained again from version 0. One of 0.2.0 queued a job behind its own, which no coordinator led.
- **Cause:** A resume and the night's digest each compared every key outside their own list. The record of 0.2.0 has no job id, so its job was not stopped.
- **Fix:** `UNCOMPARED_KEYS` serves both, and has the keys that only govern appends. A stored digest of 0.4.0 is recognized and keeps naming its job. The job of an earlier `nightly.py` is recorded before it can be replaced.
- **Test:** `tests/night/test_night_upgrades.py`.
- **Cost:** None.
