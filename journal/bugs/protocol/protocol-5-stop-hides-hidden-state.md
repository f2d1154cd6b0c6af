# protocol-5: a stop or a deadline hid a failure for hidden state

- **Found by:** Reading the code.
- **How it showed:** In the simulation, the leader's two computations of a disputed shard differed while the job
  was ending. It ended as `stopped` or `deadline`, without that message. No saved version was contradicted.
- **Cause:** A failure without an `invalid_version` replaced only the ending `finished`.
- **Fix:** A failure replaces every other ending that is not stored yet.
- **Test:** `tests/protocol/test_hidden_state.py`, `-k already_ending`.
- **Cost:** A job that an operator stops can end as `failed`.
