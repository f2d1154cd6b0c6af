# One depot's complete plan blocked a growing directory

- **Found by:** an independent test of the night. It was a regression from planned-row-beside-skipped-files.md.
- **How it showed:** with weekly sums, a revised plan from Monday to Friday made every append exit 2, if the unchanged plan of other series had Saturdays.
- **Cause:** the stored times of all series were compared with the times of the written files, so Saturday seemed absent.
- **Fix:** after the period of the last target, a plan replaces a mean if the whole table has the period's stored times, no skipped file
  has a written series in such a period, and the plan has at least as many values as the mean. Equal counts alone would let the second half of
  a week replace the first, and the times alone would let one day replace a week.
- **Test:** `tests/data/test_planned_rows.py::test_only_a_complete_plan_replaces_a_mean_beside_the_skipped_plan_of_another_series`.
- **Cost:** the files that reach such a period are read once more. A dataset has no times by series, so a file that is overwritten with as many
  other days of a period replaces its mean, as in release 0.4.0, if the plans of other series have the former days.
