# The time of every command

`benchmarks/commands.py` times the commands and the Python API on an hourly CSV table that nothing
was tuned on, and on a run of 3,000 versions. A dataset of 750,000 series behind an HTTP server was
tried separately. Timings are from four cores of a busy machine. A range covers three alternating runs.

| Case | Cause and change | Before | After |
| --- | --- | --- | --- |
| The results of `train`, 750,000 series at a URL | The ids were listed by panel, and each thread fetched the same groups. They are now listed by group. | 43 s | 6 s, in a repeated `train` |
| `predict`, 82,000 series at a URL | The same duplicate fetches. Concurrent misses of a cache now share one load. | 19.9 s | 8.1 s |
| `replay`, 300 versions of 20,000 parameters | Four threads passed the GIL around. Their number now follows the shard's size. | 7.2 to 8.5 s | 2.9 to 3.7 s |
| `enroll`, 1,000 names | Each file was synced in turn. 16 threads now write. | 11.8 to 15.6 s | 8.2 to 8.9 s |
| `replace-coordinator` beside them | The same. | 5.6 to 7.5 s | 3.2 to 3.5 s |
| `prepare`, one CSV file of 0.8 GB with quotes | The reading thread also checked the quotes. Four more threads now do. | 7.4 to 8.4 s | 6.3 to 6.9 s |
| `watch_versions` of a job that has ended | It waited for one more poll. | 1.1 s | 0.05 s |

One thread still decodes a CSV file, so a very large table should be several files, or Parquet.
