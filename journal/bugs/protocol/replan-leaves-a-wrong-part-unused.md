# A replan can leave a wrong part unused, and its sender is then not excluded (open)

- **Found by:** An [independent review](../../design/changed-tests-0.5.0-other.md#p5-is-weaker-at-152be202).
- **How it shows:** A liar sends its part before the bundle's other senders, a site is lost, and the liar never lies again. 0.4.1 kept the attempt,
  decoded the part and excluded the liar in 3 of 3 seeds. Now it is excluded in none. No result is affected.
- **Cause:** The replan ends the attempt before a relay can decode the bundle, and a trace covers only decoded bundles. P5 treats an unused part as silence.
- **Fix to try:** Relays report the signed digests of unused parts in their reply to that trace, and the leader recomputes those bundles.
- **Test:** `test_wrong_part_that_a_replan_leaves_unused_is_judged`, in `tests/protocol/test_replanning.py`, is expected to fail.
