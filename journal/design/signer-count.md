# Verification as a count of signers

## The attack

a492e4f verified a shard by three contributors and one auditor that the leader drew in secret.
`plan` gave ten colluders a chance of 28% at 48 workers and 3.4% at 480. That figure assumed one
draw for each forgery, and that a failed try is punished. Neither held.

- **Free retries.** The colluders left step N unattested, forged step N + 1 and saw its auditor. If it
  was honest, they let N be refused, which discarded the conflict. They forged a version in 12 of 12
  simulated runs at 48 workers, and nobody was excluded.
- **An empty pool.** With one relay per site, they got the honest workers put on probation and then
  audited themselves: 8 of 8 runs, at the first try.

Each hole could be closed, but the probability would still depend on every timeout and retry rule.

## Options

| Option | Copies | Why not |
| --- | --- | --- |
| Two or three secret audits | 5 or 6 | 3% or 0.3% at 48 workers, and only if no scheduling rule has a hole |
| Coordinators recompute a fraction | 4, and the fraction | Only scales the risk |
| Coordinators recompute everything | 4 | The fleet is no faster than its coordinators |
| Freivalds checks of activations | 3 | 9 more bits per parameter, for one model only |
| Placement or reputation | 4 | Colluders wait for a good draw |
| **Eleven equal signatures, or one recomputation by a coordinator** | 11, or 4 | Chosen: it depends on no timing |

`verification/rule.py` is the rule. With it an audit is only a task, so any worker may take it, two
may race, and the stored draws, their redraw deadlines and the probabilities are gone. So is the secret
of the group assignment: the count holds for any placement.

## Audits before the key

A fingerprint needs a key that is drawn after the sum is fixed. If audits started then, eight of the
eleven copies would follow the upload, and workers would idle during it. So a worker computes audits
as soon as its critical shard is done, and keeps each as an int16 vector until the key arrives. That
costs 2 bytes per parameter and audit, so a large model keeps at most three for a step and four in
all. Later audits are fingerprinted and freed at once.

The next step starts on the unverified candidate. Its scales use only verified values, and it is
discarded if its parent is corrected.

## Evidence outlives its step

A contradiction is written to the log before it is judged, so a refusal or a new leader does not
drop it. Evidence from a step whose parent was never verified is not used: an honest worker may have
computed on wrong weights. [adversary.md](adversary.md) lists the cases in which a contradicted signer
still escapes; none lets a forgery through.

The loss is part of the signed summary, and therefore verified like the gradient.

## Cost

[small-steps.md](small-steps.md) has each default's own cost on one machine: 2 to 3% for the count
with trusted audits, a third without, and nothing measurable for `mixed`. At 200M parameters the
eleven copies are the limit of a step ([large-step.md](large-step.md)).

Shards became larger to pay the fixed cost of a shard less often: a group of 16 has four, so that
each worker computes at most one before the cut.
