# The time to the first version

## Problem

At 200M parameters the first version came 14 to 15 s after `submit` had returned, and `submit` itself waited for
the leader's load. Every part ran after the one before it. In CPU seconds, on four threads of a loaded machine:

| Part | Where | CPU seconds | Now |
| --- | --- | --- | --- |
| A trial export, which finds the blobs that an export reads | `submit` | 2.4 | Of a network of width 32 |
| Initial weights, a gradient for the first scales, and the state | Leader | 11.6 | The same |
| The join test's shard | Leader | 2.9 | The same |
| The same gradient again, for its digest | Leader | 3.4 | Deleted: the digest is of the first |
| Touching the pages of the other states | Leader | 8.4 | The same |
| Initial weights and the gradient's digest | Each worker | 4.4 | While the leader computes the scales |
| The join test's shard | Each worker | 2.9 | While the leader takes its own test |

## Decision

The leader sends the `JobOffer` up to three times: when it can serve the inputs, when it has the scales, and when
the job runs. A worker starts at the first and waits only for the scales. A failed submission withdraws the offer.
So the workers have normally passed the test when the job is accepted, and step 1 starts at once.

Three kinds of job get no early offer. A PyTorch job's code must not run on workers before the leader has accepted
it. A dataset with secrets is readable only after the join test. The weights of a warm start need the relays of a
running job, or 480 workers would download 800 MB each from the leader.

| Option | Why not |
| --- | --- |
| Touch the states' pages during the gradient | It raises a coordinator's peak by the gradient and a copy of the weights. |
| Quantize the stored gradient in place of a second computation | The test would no longer cover the kernels that a step uses. |

## On 48 machines

One run of a first job on fresh virtual machines, whose coordinators had 11% to 57% of their time stolen:

| Seconds from the start of `submit` | Event |
| --- | --- |
| About 19 | The leader accepts the job. |
| 19 to 21 | 47 workers have passed the join test. |
| 28 | The last one has, and step 1 starts. |
| 38 | Version 1 is saved. Its step took 3.8 s, and its verification 6.9 s. |

The early offer hides the workers' load, but one machine delayed the start by 6.7 s. A model of 16M parameters or
more now starts once all expected workers are connected and 95% have passed. The first draw of the groups includes
the others, so that each site keeps its share. That change has run only in the simulation.

What remains is the leader's load, which is mostly first touches of memory when measured on one machine, and the
audits of step 1, which are dense and yield to the bundles of steps 2 and 3. The goal of 8 s is not met.
