# security4-1: a repeated night published a job that had other inputs

**Found by.** Independent test of the latest fixes. It was a regression of the fix of ops4-4.

**How it showed.** An operator corrected `--dataset` and ran an interrupted night again. The resume was refused, and the
night published the finished job of the wrong dataset with exit status 0.

**Cause.** Before `wait`, the night compared only the settings, and not the content of the inputs. If another job had been
submitted since, or its own was queued, it ran `wait` without any comparison.

**Fix.** Before each `wait` for a job that this run has not submitted, the night runs the comparison of `submit --resume`
through the internal option `--verify-only`, which writes nothing to the cluster.

**Test.** `deploy/test_nightly_stages.py::test_night_exports_only_a_job_with_its_inputs` and
`cli/test_concurrent_operators.py::test_verification_compares_the_inputs_and_resumes_nothing`.

**Cost.** Such a run prepares the inputs once more. It exits 2 if the job's state of the dataset was pruned, as a resume does.
