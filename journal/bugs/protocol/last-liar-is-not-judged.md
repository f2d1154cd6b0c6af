# The last liar on a shard was not judged (open in part)

**Found by:** `make search-forgery`, in one of 20,000 schedules (seed 6120).

**How it showed:** Ten colluders each attested another summary of a shard that overflows. Nine were excluded, and the
one whose attestation came last was not. No version was wrong.

**Cause:** A conflict counts as explained if only excluded workers contradict the remaining signer. That assumes
an honest signer, and an overflowing shard has none. The leader had recomputed the shard, but kept nothing of it.

**Fix:** It keeps the true digests of the last 256 disputes that had a proof, and judges any late attestation that
differs from them. Honest late signers still cost no recomputation.

**Test:** `protocol/test_adversary.py::test_the_last_liar_is_excluded_although_only_excluded_liars_contradict_it`.

**Remains:** A single liar escapes if only workers that were excluded for other shards contradict it, and no honest
worker attests its shard before the attempt is discarded. The kept digests do not survive a failover.

**Expected failure:** `protocol/test_open_bugs.py::test_a_single_signer_that_only_an_excluded_worker_contradicts_is_judged`.
