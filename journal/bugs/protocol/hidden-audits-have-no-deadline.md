# Audits that waited for a worker's memory had no deadline

**Found by:** independent test of the memory limits, which compared random schedules with and without low capacities. No release had it.

**How it showed:** A simulated step of 1.4 s took up to 43 s. The leader recomputed one shard after each stall timeout, and nobody got probation.

**Cause:** The leader counted on audits that it had hidden from a full worker. That worker had no task, and so was never late. It stayed full in three ways:

| The worker's room held | Who can cause it |
| --- | --- |
| An audit of the child that it never attests | One liar, which reports a low capacity |
| An audit of a child whose key waits for the parent | Nobody has to lie: an overflow, or owners without a spare vector of weights |
| An audit that it attested before it reported it, which was never released | One liar. Five made every step four times as long. |

**Fix:** One audit's room belongs to the oldest step. An audit is released once it is both reported and attested, in either order.

**Test:** `protocol/test_oldest_step_room.py`, and the adversary's seeds from 5000000.

**Cost that remains:** A worker that is recruited for a further bundle can meanwhile have reported audits, which it reuses after a
failover, and then has no room until the key. It has a task, so it becomes late and is replaced like any straggler. One random
schedule with a failover and spent bit budgets took twice as long for that as with ample memory.
