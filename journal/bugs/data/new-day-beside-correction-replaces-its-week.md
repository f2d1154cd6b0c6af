# Under `replace`, a new day beside a correction replaced the sum of its week

- **Found by:** an independent test of the night.
- **How it showed:** a directory had a corrected old week and the last week's Sunday. The append exited 0, and the last week's sum was 100 for 700.
- **Cause:** one rule applied to the merged range of all files, so a file that is added by itself replaced the stored rows of its period.
- **Fix:** the append exits 2 if a stored sum has new rows only in files that follow or precede all stored targets. Such a table may also be a window from
  which the other rows were cancelled. A check of every run of files for whole periods would have refused windows of daily files with a cancelled first shipment.
  Beside skipped files of that period, the rows are known to be new, and 0.4.1 still exited 2. Since 0.5.0, `OverlapPlan.added_bounds` adds them in the same
  commit as the corrections. That became simple once no planned rows had to be merged.
- **Test:** `tests/data/test_overlap.py::test_new_rows_beside_a_correction_do_not_replace_their_period`, and the four after it.
- **Cost:** such an append reads the corrections of that period once more. A window of several files exits 2 under `replace` if all stored rows
  of a series' last period were cancelled, and its new ones are in such a file.
