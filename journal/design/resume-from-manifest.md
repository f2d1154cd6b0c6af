# A resume reads the job's stored manifest

**Problem.** A resume prepared the job again under its old revision and compared the two manifest digests. So every
estimator (covariate effects, outlier ratio, class weights, the PyTorch trial) had to give the same bits in every
later release, and none could be fixed or deleted.

| Option | Result |
| --- | --- |
| Keep each old estimator behind the revision | Not built. Each fix would add a copy of the code that it fixes. |
| Take the stored manifest and read no source | Not built. `train` into an old run directory would export the old model for a new table and exit 0, and `nightly.py` relies on the refusal. |
| Take the stored manifest and compare each source with it | Chosen. |

| Source | Compared by |
| --- | --- |
| A prepared dataset | It has the job's state, or its rows give the job's copy. |
| A table | It gives the job's dataset. |
| A table of a job of an earlier release | If it gives another dataset: the count and a checksum of its targets, which no calendar or id affects. The job then keeps its own copy, as it does if the table is now unsupported. This replaces two rules, for calendars and for escaped partition values. A change of only dates, ids or covariates gets a warning, not exit status 2. |
| A warm start | Its weights are a prefix of the stored initial weights. |
| The model's code | The bytes of the shipped files. |
| A PyTorch dataset and the model's arrays | The manifest's digests, from one call of the factory without a trial. |

The error now names the source that differs. The files of the manifest are copied from the stored job; retention
keeps them for as long as the job exists.

**Revisions.** `schema/job_rules.py` names each difference between job revisions, in place of comparisons of the
number across the source.

**Time** of `prepare_resumed_inputs` for a job of 0.3.0, in three alternating runs on three cores of a busy machine:

| Job | 0.3.0 | Now |
| --- | --- | --- |
| 200 series of 730 days, one future covariate | 5.3 to 7.5 s | 0.8 to 0.9 s |
| 20,000 such series | 5.3 to 6.1 s | 3.8 to 4.3 s |
| A small PyTorch classifier, without the recomputed step | 1.9 to 3.1 s | 1.4 to 2.8 s |
