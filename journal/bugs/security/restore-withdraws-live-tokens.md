# A slow restore of the authority withdrew its tokens for good (open in part)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `rsync -a` restored `authority/` while `enroll-server` ran. Every machine was then refused with
  "the token was withdrawn".
- **Cause:** a merge between the copies of `created-tokens/` and of `tokens/` took each absent grant for a deleted
  one.
- **Fix:** a marker holds the ctime of an empty file of its own, which no copy keeps. An absent grant is a withdrawal
  only if its marker was written in this copy of the directory, beside the grant. The first fix used the ctime of the
  authority's key. A later test showed that `rsync` into an existing directory skips that file.
- **Test:** `test_merge_during_a_restore_withdraws_no_token`, `test_restore_that_skips_unchanged_files_withdraws_no_token` and
  `test_deletion_of_a_restored_grant_withdraws_its_token` in `tests/transport/test_restored_authority.py`.
- **Cost:** A grant that is deleted after a restore or an upgrade, but before the first merge, admits no machine but
  leaves no record.
- **What has no fix:** a merge during `rm -r authority`, after `tokens/` and before the markers and the records, records
  withdrawals. The directory then has the same bytes as after deleting the grants, which must withdraw them. Stop
  `enroll-server` first, or create new tokens. The expected failure is
  `test_merge_during_the_removal_of_the_authority_withdraws_no_token` in `tests/transport/test_open_credentials.py`.
