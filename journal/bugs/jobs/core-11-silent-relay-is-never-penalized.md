# core-11: a silent relay kept its duty under a low bit budget

**Found by:** independent test of the core.

**How it showed:** With a budget of 5 bits and one dependable relay, which fell silent, every step took four
to five times as long.

**Cause:** A relay lost points only when its replacement overtook it. Senders without budget for a resend made
the leader compute the bundles instead.

**Fix:** It also loses them then.

**Test:**
`protocol/test_small_fleets.py::test_a_silent_relay_loses_its_duty_although_no_sender_can_afford_a_resend`.

**Cost:** None.
