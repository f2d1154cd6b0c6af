# Validation at fixed versions, and deterministic early stopping

## Problem

A follower validated whichever version it held every few seconds, and the result lived in the
leader's memory. That gives no learning curve and no best version. Early stopping on it would end a
job at a version that depends on timing, which breaks the promise that faults do not change the result.

## Options

| Option | Outcome |
| --- | --- |
| A follower validates each multiple; the job ends when the decision arrives | The last version depends on the follower's lag. Rejected by reasoning. |
| The same, and the job ends one interval after the deciding version | Deterministic only if training waits for a late follower, so it needs a gate anyway. After a failover the version must be restored from payloads that `keep_versions` may have pruned. Not built. |
| The leader validates, and no later step is planned | The update of a version is published with the next plan. After a pause without one, every worker would download the whole weights. Seen while reading the pipeline. |
| **The leader validates, and no later version is saved** | Chosen. The head is exactly the version to validate, for any later leader too. The next steps are computed meanwhile. |

The gate is `JobRecord.version_limit`, one comparison in the leader. An early stop lowers
`target_version` to the head, so the job finishes by the usual path.

A stop or a deadline also stores a validation, between two multiples. Early stopping ignores those;
otherwise a resumed job could stop elsewhere than an uninterrupted one.

## Cost

One run with 2M parameters, 4 workers, 1,000 series and an interval of 10, on an AMD EPYC Zen 5 that
was overloaded by other work: the median interval before a save was 0.54 s after a validation and
0.24 s elsewhere. That is 12% at this interval, and 1% at 100. It was not measured at 200M parameters,
where each new best version also replicates 800 MB. The key is off by default for this cost.

## The best weights

Only two snapshots are kept, so retention makes most earlier versions unrestorable. Holding back the
pruning would keep every payload after the best version. The validation entry of a new best version
therefore has its weights as blobs, and each coordinator deletes those of the previous best.

## What the tests found

- `train` killed its cluster before the last version was validated, so the last version could not be
  the best one. It now waits.
- A resume within eight versions of the start applied payloads from version 1 and ignored the
  snapshot. With `keep_versions = 4` they were gone. This fault was older than the feature.
- A run that was created with 7 steps and resumed to 2,000 had other metrics than the reference. I
  suspected the failovers; the cause was the default schedule, which follows the first `--steps`.

## TensorBoard

`tensorboardX` is an extra, because it needs protobuf and workers do not. `gradcode tensorboard` reads
the stored history rather than the training path, so it works for ended jobs and across failovers.
