# Tables that were misread, and faults that were taken for bad input

Each of these exited 0 with a wrong dataset, or exited 2 for a valid table. Figures are from a shared
AMD EPYC (Zen 5).

## Calendars

Rows on the 1st and the 15th were forecast every 14 days. Inference accepted a grid if 90% of the gaps
were near its step, and never asked whether the forecast's rule gives the table's own dates.

My first plan was to refuse the shifted grid only. That moves the table to the fallback, a daily grid
with 93% of its steps absent, whose forecast is as wrong. The 1st, 11th and 21st went there already.
So there are two checks:

| Check | Rule | First attempt, and why it failed |
| --- | --- | --- |
| Shifted dates | One weekday or one monthly rule gives 70% of a series' last 26 dates; or the weekday changes on at most an eighth of them | "70% repeat one of the two previous shifts" accepted the 1st, 8th, 15th and 22nd, which slip once a month. |
| Absent dates | The runs of rows recur in a cycle of one to four runs, and the cycle is not a day or a week | The exemption for daily patterns also covered daily data, so "the first five days of each month" passed. A majority of the series was required, which accepted a monthly series among daily ones. |

False refusals of one series, in 2,000 random trials each:

| Series | Refused |
| --- | --- |
| Intermittent daily; density 0.02 to 0.5; 60 to 1,000 days | At most 2 in each of 24 settings |
| Weekly, 5% of the dates shifted by a day; 6, 12, 26 dates | 12, 4, 0 |
| The same with 10% | 57, 52, 11 |
| The same with 15% | 99, 184, 60 |

A refusal costs one key, `data.frequency`; a wrong calendar costs the forecast, so I kept the strict
side. An append that keeps the calendar is not checked, or the rows of an earlier night could reject
every later table.

Some neighbors of the fault were cheap to read right: every 30, 90 or 365 days had been taken for
months, and the n-th business day had no rule. I did not add a semi-monthly unit. It needs a new
`Frequency` in the stored manifest, and covers one of the twelve calendars in the test.

### Rules of absence

A second trial had 94 calendars at 8 to 200 rows, 640 tables in all, and compared four forecast dates
with the true ones. 168 were accepted with wrong dates. The 1st and 3rd Monday, odd days, four days of
six and three quarters a year were wrong at any length: they are too dense for the cycle of runs.

`absence_rules.py` asks whether a lag of 2 to 32 steps or the day of the month predicts which steps have
a row. It must halve the errors of the rules that a forecast follows, with a likelihood ratio of 2^14.

| Attempt | False refusals |
| --- | --- |
| Compared with the previous step, day and week | 5 of 3,632 spans of US business days: two holidays are 28 days apart |
| Compared with the majority at each time of the week | 11 of 224 flight routes, whose weekdays change |
| Both, at a ratio of 2^11 | One of the 150 random tables of the append test |
| **Both, at 2^14, and only while the rule lasts** | None of these, nor of 22,000 random series |

With that, a check for nearly equal gaps, and exact readings of 23 hours and of the nearest business
day, 67 tables remain wrong. 40 of them have at most 14 rows.

### Brief rules and times of day

That trial's script was not kept. A third one has 76 calendars, chosen for the kinds that were still
wrong, at nine lengths from 8 to 200 rows. Of its 684 tables 181 were wrong, and 80 remain so.

| Kind | Change |
| --- | --- |
| A time of day that depends on the weekday | Continued, if the previous week predicts it better than the previous day. It takes about 11 rows. |
| The exact center of a month, quarter or year | Continued. These two changes correct 77 tables. |
| Times of day in another cycle | Refused after 16 exact repeats. With 12, times that vary at random by a minute were refused. |
| Weeks counted from a day of each year | Refused after two slips, or after one if both years start on January 1. |
| Three hours of five, wrong up to 104 rows | The majority at each time of the week fits any table of one week, so no rule could beat it. A baseline now needs two of its cycles. |
| An exact rule in every sampled series | Refused at a likelihood ratio of 2^10. |

The ratio comes from 36,000 ordinary series of 12 to 60 steps: hourly, daily, business-daily and
monthly ones with 5% to 50% of the rows missing at random, and others with US holidays, random times
of day or a move to another weekday. None of them was refused before these changes.

| Ratio for an exact rule | Refused for their absent rows |
| --- | --- |
| **2^10** | 0 |
| 2^9 | 3 |
| 2^7 | 11 |

One of the 3,000 weekly series is refused at any ratio. It moves from Saturdays to Sundays on January
1, 2012, and so has exactly the dates of weeks that are counted from January 1.

No check of the dates can catch the rest without refusing ordinary tables, which have the same dates.
69 of the 80 have at most 14 rows. The other 11 show their gap or slip at most three times, and some
never: 51 weeks from January 1 are a weekly series. One Friday at another hour is a late row. Further
series with the same gaps add no evidence, because an outage or a holiday removes a date from all.
Irregular series that are under a tenth of the sample are accepted too.

## Typed columns

A pandas Period is an int64 with a frequency in the metadata, so week 2089 was read as a year. The
result also depended on whether pandas was imported, which registers the type. The ordinals are
converted without pandas, and the test compares twelve frequencies with pandas' `start_time`. Two more
of the kind: a duration of 2,000 seconds was a year, and an INT96 time in 9999 wrapped around.

## Transaction logs

Reading Delta needs its JSON log, its checkpoints, deletion vectors and column mapping, and Iceberg
and Hudi need Avro. Each is a large dependency, and a partial reader would be wrong silently, so all
are refused. The check also looks above the given directory, because `TABLE/data` and
`TABLE/year=2024` have no log of their own. It first stopped at any other name, and so read Delta's
random prefixes (`TABLE/x7`) and Hudi's `TABLE/2024/01/01`. Now every ancestor is searched for
`_delta_log` and `.hoodie`. `metadata` and `snapshot` are common names, so they count only beside
`data`, `bucket-N` or a partition. A single file that is named directly is read.

Databricks leaves replaced files beside a plain Parquet export, and they doubled a sum. Every such export
has its markers, so they are read, and only a stale file is refused.

## Hadoop's checksums

Spark writes `.NAME.crc` beside each local file, and for CSV it is the only checksum. By Hadoop's
`ChecksumFileSystem` it has `crc\0`, the chunk size, and a big-endian CRC-32 for each chunk. The check
is a separate pass, because Parquet is read by column. It runs when a file is first split, not when it
is listed, so a machine of a split `prepare` checks only the files that it reads. One core checks
about 850 MB/s. No file written by Hadoop itself was tried.

## Ids with invisible characters

| Option | Result |
| --- | --- |
| Normalize every id | A table that uses a no-break space throughout would get forecasts that no longer join on its ids. An append to an existing dataset would start a second series, which is the fault itself. |
| Merge only ids that collide | The first pass holds no list of ids, and the group boundaries depend on them. |
| Refuse | Joiners are significant in Persian and in emoji, and no key would settle it. |
| **Warn of ids that collide** | Exact, also across appends. The ids are listed only if some group has such a character. |

## A store's faults

S3 answers a missing key with 403 unless the policy allows listing, so every `PermissionError` had
been mapped to "absent". Only `AccessDenied` and a bare 403 are ambiguous, and only a probe for an
optional file may ignore them. Wherever absence would be reported as bad input, the read is strict.

pyarrow reports malformed content as an `OSError` too, so the type cannot tell it from a failed read.
Local errors are told apart by their errno, and remote ones are converted in the stream, below the
decoder. Replacing the stream's `read` missed `read1`, so the stream is wrapped.

fsspec keeps a file system, with its credentials, for the life of the process. A time limit on that
cache would reconnect every worker all night. It is dropped after a failure instead, at most once a
second, and not for a timeout or a 503, when new connections would add to the load.

fsspec logs the `repr` of aiohttp's error, which has the request's headers. A filter on a logger does
not see its children's records, and one on a handler misses a program's own handlers. A record
factory sees all of them.

## Spelling variants

77 variants of one CSV file (delimiters, encodings, titles, dates, numbers): 48 gave the same dataset,
18 were refused with the line and the cause, 9 changed the content on purpose and were read as
written, and the no-break space gave its warning. One crashed in the script that printed the result.
