# core2-3: relays served a key that `enroll` had invalidated

**Found by.** Independent test of the core.

**How it showed.** After `enroll worker-0`, four of six relays sent the job's inputs to the old key.

**Cause.** Relays got only the denied names, and knew a generation only once its key had connected.

**Fix.** The leader sends each relay the changes of the generations above 0.

**Test.** `tests/transport/test_relay_access.py`.

**Cost.** One frame for each relay and replaced key. A new session or leader sends all of them once.
