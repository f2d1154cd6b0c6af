# clients2-6: four kinds of table lost, merged or doubled rows

Found by an independent test of the clients. Each exited 0. The tests are in `tests/data/`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A zip's partitions became one series | Its member names had backslashes | They separate directories | `test_zip_member_may_have_backslashes` |
| Tables in the output's `parts/` were dropped | The whole directory counted as the dataset's | Only its own file names do | `test_tables_beside_the_files_of_their_dataset_are_read` |
| A hard link doubled the sums | Only resolved paths were compared | Inodes are too | `test_hard_link_is_read_once` |
| An append dropped rows above its header | The check lacked the stored time format | It tries that format | `test_row_in_the_stored_time_format_is_no_title_line` |

**Cost:** One `stat` for each local file.
