# security2-7: stragglers put a site's only relay on probation

**Found by.** Independent test of the security fixes.

**How it showed.** With 12 workers, one relay and two random late workers in each step, the relay got two
or three probations of up to 19 s in 200 steps. The leader added the messages meanwhile.

**Cause.** The fix of H8 gave an only relay points whenever it lacked the last messages. Those of all
stragglers added up on it.

**Fix.** That fix was undone: stragglers are far more common than a slow only relay.

**Test.** `protocol/test_relay_faults.py::test_late_senders_give_an_only_relay_no_points`. It covers the first
penalties; a relay whose sum has to be rerouted gets points as before.

**Cost.** That part of H8 is open again.
