# Calendars and ambiguous values

## Problem

The interval was the greatest common divisor of all times. Weekly series on Mondays beside others on
Sundays came out daily, and so did last business days. Business-day data got weekend forecasts, and
the end of daylight saving was a duplicate row. `995` beside `1.002` was read as a fall to 1.

## The interval

| Option | Why not |
| --- | --- |
| Gaps within each batch | A file per day has none. |
| Gaps of every series | Needs the whole table sorted before the calendar is known. |
| **The last 256 times of the 64 series with the lowest hashes, and all distinct times** | Chosen. It merges in any order, so parts and appends infer what one `prepare` does. |

A series outside the sample that has two dates in one period is an error when its block is written.

Each value stores its shift from the start of its period. An anchor per series would be smaller, but
would change with each holiday, and could not restore the dates when an append changes the calendar.
`predict` takes the rule that most of a series' last 26 dates follow. UTC offsets use the same plane.

Closed times are removed from the time axis when no series has them, so that lags stay aligned and
14 steps are 14 working days. Forecasting 0 for them was rejected: it is wrong for a sensor.

## Ambiguous values

Deciding by the first unambiguous value needs a serial pass. Now each batch reports the conventions
that fit it, and an ambiguous batch is read again once the table has decided. The property test found
the price of the rule for commas: 3 of 150 random tables had a file of a few rows with `7` and
`10.625`, which is refused. That stays, because the other reading is silently wrong by 1,000.

Two samples were rewritten in 128 ways for `prepare`, and one in 73 ways for `predict`. None was
misread. The 31 and 20 refusals name their cause; `(500)`, `500-` and full-width digits are among them.
