# Y12: a resume accepted a changed data file

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** the resume exited 0, and `replay` then failed.
- **Cause:** only the sample count and the first shard's gradient were compared.
- **Fix:** from revision 4 the manifest has a digest of the numbers that the dataset holds in memory,
  also inside dataclasses and the job's own objects, and one of 4,096 evenly spaced samples as the
  model gets them. If one of those raises, there is no second digest, so that a repaired file can resume.
  The submission also reads every sample, unless the projected time exceeds 60 s. If it did, a resume reads
  them all without a timeout, so the check does not depend on that machine's speed.
  These digests miss strings, single numbers and most samples of a slower dataset. So the leader also recomputes
  the last saved step and compares its total (`jobs/resume_check.py`). `train` does so before it starts a
  cluster, which would continue an interrupted job before any submission. A compacted job has no payloads, so its
  weights of version 2 are compared. Version 1 was tried first and missed a changed sample: Adam's first step
  depends only on signs.
  **Inherent limit:** a changed sample of a slow dataset that this step does not draw. Reading every sample
  before a job can take hours, and a digest of all opened files would include caches and logs.
- **Test:** `test_resume_accepts_a_renamed_factory_file_and_refuses_a_changed_data_file`,
  `test_resume_refuses_a_changed_array_inside_an_object`,
  `test_resume_refuses_a_changed_file_that_only_samples_read`,
  `test_resume_refuses_one_changed_sample_of_a_large_lazy_dataset`,
  `test_resume_refuses_one_changed_sample_of_a_slow_dataset` and
  `test_resume_refuses_a_changed_scalar_that_the_loss_reads`, in
  `tests/pytorch/test_same_model.py`.
- **Cost:** Each submission reads up to 4,096 more samples, and then all of them for up to 60 s, or for 3 s if
  they are far too many. One of them that blocks now blocks the
  submission instead of a later step.
