# H12: suspected faults of tables; the digest of converted sums

Found by an independent test of tables. The tests are in `tests/data/`.

| Suspicion | Result | Test |
| --- | --- | --- |
| An appended file without an id column creates a series `y` | Reproduced and fixed: it exits 2, as in one `prepare`. | `test_append_refuses_a_file_without_the_id_column` |
| With Berlin and Kolkata rows, the repeated hour is merged | Reproduced and fixed. Offsets that are not whole steps apart disabled instants; now a time moves by whole steps. A dataset of 0.2.0 does not know each series' zone, and keeps its clock times. | `test_zones_half_an_hour_apart_keep_the_repeated_hour` |
| A static column of `NA` is refused | Reproduced and fixed: it is one category. | `test_static_column_may_be_na_in_every_series` |
| An empty appended target keeps the old value | Intended, by reading: otherwise a repeated file of future covariates would erase targets. The manual now says so. | |
| An append to a `sum` dataset of 0.1.0 has another digest | Reproduced, and open. Format 1 stored float32 sums, no row counts and no times within a period, so no conversion can restore them: tables whose single `prepare` has different digests have one dataset of format 1. The targets were equal, except that an incomplete first period stays. | `test_converted_sums_of_format_1_have_the_digest_of_one_prepare` and `test_incomplete_first_week_of_format_1_is_left_out`, expected to fail |
| Found on the way: that append adds a table again that 0.1.0 had summed | Fixed: rows for those times exit 2 without `--identical-files add` or `--replace`. | `test_times_that_format_1_summed_need_a_decision` |
| `--prune` during another append | Reproduced, and fixed with A11. | `test_prune_fails_an_append_whose_blobs_it_deleted` |
| `--prune` during a job | Tried once with `train`: the job waits and names the deleted blob. Four of seven workers got a probation of up to 80 s for that error, and none was excluded. The manual says that a job needs the blobs of its state. The probation repeats, and is [open](h12a-outage-penalizes-workers.md). | |

- **Fix:** An append to a `sum` dataset of format 1 exits 2, and the tests of its conversion are gone.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_overlap.py`: `test_append_to_sums_of_format_1_is_refused`.
