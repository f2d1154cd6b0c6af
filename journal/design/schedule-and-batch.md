# The default schedule and batch of a long job and a large fleet

## Problem

The default rate reached its minimum at step 200 whatever the job's length, and the default batch gave
each of the 120 shards of 480 workers 17 samples. Nothing warned of either.

## The schedule

A schedule that ignores the step count keeps every longer run an extension of a shorter one, so I
tried those first. Validation WAPE on the default synthetic history, with 500k parameters, batches of
2,048 and one seed. All warm up for 20 steps.

| Rate at step t, over its peak | Step 200 | 500 | 1,000 | 2,000 |
| --- | --- | --- | --- | --- |
| Linear to 0.1 at step 200 (before) | 0.2751 | 0.2752 | 0.2734 | 0.2719 |
| The same, then times sqrt(200 / t) | 0.2751 | 0.2749 | 0.2738 | 0.2729 |
| 50 / t | 0.2753 | 0.2747 | 0.2730 | 0.2720 |
| sqrt(20 / t) | 0.2753 | 0.2745 | 0.2725 | 0.2710 |
| 100 / t | 0.2754 | 0.2731 | 0.2715 | 0.2706 |
| sqrt(100 / t) | 0.2759 | 0.2728 | 0.2711 | 0.2684 |
| Constant | 0.2762 | 0.2736 | 0.2712 | 0.2674 |
| **Linear to 0.1 at step 2,000** | 0.2772 | 0.2733 | 0.2698 | **0.2664** |

I expected an inverse square root to come close at both ends. Every schedule that gains over 1% at
step 2,000 loses at step 200, and would change the default job, on which the defaults for small tables
were chosen. A decay that ends with the job gains 2.0% and changes no job of up to 200 steps.

It is resolved when the job is created and stored with it, so a resume to more steps continues the
same chain. The cost: two new jobs of different lengths above 200 differ, unless both set
`training.decay_steps`. The constant row shows that a job whose deadline ends it long before
`training.steps` loses nothing against the old schedule.

## The batch

At 200M parameters a shard of n samples takes 61 + 1.36 n ms (AMD EPYC Zen 5, 4 threads). Samples get
27% of that time at n = 17 and 74% at n = 128. The default is now at least 128 per shard, which
changes nothing up to 64 workers. I did not measure the forecast error at the larger batch.
