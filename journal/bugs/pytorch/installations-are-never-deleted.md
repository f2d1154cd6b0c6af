# Package installations were never deleted

- **Found by:** the manual admitted it.
- **How it showed:** each new lock added a directory, and so did each killed installation.
- **Cause:** nothing recorded which ones were in use.
- **Fix:** a process holds a shared `flock` on its installation, and deletes the unlocked ones beyond the four most
  recently used. uv runs in a locked directory, which the next process deletes if its owner has ended.
- **Test:** `test_only_installations_in_use_and_the_most_recent_ones_are_kept` and
  `test_directory_of_a_killed_installation_is_deleted` in `tests/pytorch/test_requirements.py`.
- **Cost:** an evicted lock needs the index again.
