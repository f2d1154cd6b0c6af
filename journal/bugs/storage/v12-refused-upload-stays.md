# V12: a refused upload got every later job refused

- **Found by:** an independent test of storage.
- **How it showed:** a table that was too large filled the disks up to their reserve, evicted the last job's
  payloads and stayed for a day.
- **Cause:** space was checked only during and after the upload, and only a submission made an upload
  deletable.
- **Fix:** `submit` asks whether the job and its missing inputs fit before it uploads. A refusal cancels the
  upload in the log, and retention deletes it unless another upload in progress may use it.
- **Other refusals:** only a lack of space cancelled the upload. An independent test of the operator's tools found that after
  a refused resume, `jobs --delete` freed no later job's inputs for a day. Every refusal now cancels it
  (`test_refused_job_leaves_no_open_upload` in `tests/protocol/test_control_size.py`). The upload of an interrupted `submit`
  stays open, because the cluster cannot tell it from a slow one.
- **Test:** `test_refused_job_leaves_no_upload_and_evicts_nothing` in `tests/cli/test_kept_versions.py`.
- **Cost:** the client reads each missing input twice; not measured.
