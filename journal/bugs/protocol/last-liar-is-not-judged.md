# The last liar on a shard was not judged

**Found by:** `make search-forgery`, in one of 20,000 schedules (seed 6120).

**How it showed:** Ten colluders each attested another summary of a shard that overflows. Nine were excluded, and the
one whose attestation came last was not. No version was wrong.

**Cause:** A conflict counts as explained if only excluded workers contradict the remaining signer. That assumes
an honest signer, and an overflowing shard has none. The leader had recomputed the shard, but kept nothing of it.

**Fix:** It keeps the true digests of the last 256 disputes that had a proof, and judges any late attestation that
differs from them. Honest late signers still cost no recomputation.

**Test:** `protocol/test_adversary.py::test_the_last_liar_is_excluded_although_only_excluded_liars_contradict_it`.

**Second fix (8.3):** A single liar still escaped if only workers that were excluded for other shards contradicted it, and
the kept digests do not survive a failover. Now exclusions explain a conflict only if the remaining summary has enough signers,
was saved, or equals a recomputation. Otherwise the dispute stays open while its attempt lives, and is then recomputed.

**Test:** `protocol/test_late_evidence.py -k few_signers`.

**Cost:** One recomputation for each such shard of a discarded attempt. A saved step needs none.
