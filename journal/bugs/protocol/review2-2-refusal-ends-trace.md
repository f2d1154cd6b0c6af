# review2-2: a liar was not excluded if its attempt was refused during the trace

- **Found by:** Independent review of the changed tests.
- **How it showed:** In the simulation, with `coding.spare_senders = 0`, an assertion of 17e14fc's tests
  failed: the liar stayed.
- **Cause:** Only a running correction read the reply to a trace. The same mistake lost a reply that
  missed its timeout or the end of the job, and a refusal before the owners' answers sent no trace.
- **Fix:** The leader reads one reply for each trace that it has sent, up to 32 attempts later. When it
  discards an attempt that has had a correction, it traces every relay of the wrong slices. A job does
  not end before those replies or their timeout.
- **Test:** `tests/protocol/test_evidence.py`, `-k "trace or in_a_correction"`.
- **Cost:** A job that ends during a correction can end later by one trace timeout and one verdict.
