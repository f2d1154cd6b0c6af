# Exact values beside a quantized gradient

## Problem

A step needs two facts that no single shard knows: the sum of the divisors of a weighted or masked mean
([Y11](../bugs/pytorch/y11-class-weights-per-shard.md)), and which tensors no shard has used
([X6a](../bugs/pytorch/x6a-unused-parameter-gets-zero-gradient.md)). Revision 4 guessed both in a trial.

## Options

| Option | Result |
| --- | --- |
| Another region of the gradient | Not built. It is quantized, and only one owner gets it before the update leaves. |
| Wait for the verified summaries | Not built. The update would wait for verification, which now overlaps the next step. |
| A region for each module, skipped if its total is zero | Revision 4. Each is padded to 4,096 values, so only modules that a trial left unused got one. |
| **Report first, verify later** | Built. 16 bytes and one bit a tensor, in each progress report and summary. |

## Design

The metadata is the tail of a shard's checksum. So the vote among copies, the signed summary, the dispute and
the penalty for a wrong checksum cover it without new code.

The leader sends the sum at the cut, when each bundle has enough senders that agree. Their parts still have to
pass a relay. A step is final only if the verified summaries give the metadata that its candidate used.
Otherwise every slice is reopened, as after a wrong sum. Between the key and the comparison no report changes
the metadata, since that would let a sender escape its trace.

The shards are already multiplied by their divisors, so the owners apply one factor, together with that of
clipping. The stored total and the scale rule do not see it. The optimizer kernel takes settings for ranges of
weights, which override those of their segment: an unused tensor keeps its weights, moments and error feedback,
and has its own count for Adam's bias correction afterwards.

## Evidence

Simulated jobs have metadata from seed 1,000,000 on, so earlier seeds keep their schedules. 200 random and 200
adversarial schedules broke no promise, with 32 changes of metadata in the former and 14 versions with one in
the latter. `tests/protocol/test_gradient_metadata.py` has every worker report false values.
