# W3: two hung workers stalled a small group

**Found by:** independent test of the protocol.

**How it showed:** With four of eight workers on probation, two hung ones stalled the job. Since 47cc9fb the
stall was one timeout: 1.2 s at a simulated step of 0.13 s.

**Cause:** A worker is late only once half of its cohort has reported. The cohort counted members without a
task, and a single trusted bundle had three contributors, so two stragglers were enough to prevent that.

**Fix:** A step has at least twice `max_stragglers` contributors, and the cohort's median needs none of the
stragglers.

**Test:** `protocol/test_small_fleets.py`.

**Cost:** One more copy of a step's only bundle.

**Independent check:** A copy of the original script puts the four workers on probation with replayed frames, not
withheld ones. With two more hung, the longest interval in 30 s was 27.8 s at 17e14fc and 0.1 s at 3e65877.
