# 4.11: the relay that reported a liar in an overflowing attempt lost its duty (open in part)

- **Found by:** an independent test of the core.
- **How it showed:** an honest relay got "it accused workers whose messages were right", until the next submission.
- **Cause:** honest workers stream the slices that do not overflow, so the relay saw a forged part contradict them. The
  leader's own computation of that shard overflows and yields no slice, and a verdict without a proof blamed the accuser.
- **Fix:** a verdict blames the accuser only if the leader has every shard of the bundle.
- **Open:** that forged part proves nothing, so only the liar's next lie is judged. The recomputation would have to return
  the slices that do not overflow, also from an audit process. That is untried.
- **Tests:** `protocol/test_late_evidence.py`: `test_relay_that_reports_a_liar_in_an_overflowing_attempt_keeps_its_duty`,
  and the expected failure `test_streamed_part_of_an_overflowing_attempt_is_judged`.
- **Cost:** a relay can accuse falsely without a penalty in an attempt that is refused anyway.
