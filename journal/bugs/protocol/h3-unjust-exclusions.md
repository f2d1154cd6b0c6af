# H3: honest workers could be excluded (open in part)

**Found by:** reading the code.

**A stale `SyncReply`:** Refuted since 47cc9fb: a worker builds weights only from a vector that it holds or
from a snapshot's digests
(`protocol/test_downloads.py::test_a_stale_sync_reply_whose_base_is_unknown_gives_no_weights`).

**Rare hidden state on the leader:** Fixed. In a simulation, one changed loss in the leader's audit excluded
every honest signer of that shard, because the dispute was judged by the same cached result. In a PyTorch job
the leader now computes a disputed shard twice. If the results differ, the job fails with that reason,
and the dispute excludes nobody. The test is `protocol/test_hidden_state.py`. It costs one more
computation for each disputed shard.

**Rare hidden state on a worker:** No fix is possible. Take a run in which state changes one result of one
worker, and a run with a pure model in which that worker signs the same result as a lie. The leader gets the
same frames and computes the same results in both, so it decides alike, and P5 requires the exclusion in the
second. P8 therefore assumes a pure gradient. `gradcode readmit` lifts the exclusion.

**Expected failure:** `protocol/test_open_bugs.py::test_rare_hidden_state_of_a_model_excludes_no_worker`.
