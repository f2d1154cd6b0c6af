# The status page

The page must stay readable at 1,000 workers and 5,000 versions, double as an offline report, and
not slow the leader that serves it.

It is rendered on the server, with inline SVG, from one Jinja template. The report then needs no
script, and escaping is one setting. The live page fetches itself and swaps its content. A
client-side chart library was not tried.

At that size a page is 146 kB and takes 24 ms to render; the metrics take 4 ms (shared machine).
24 ms on the leader's event loop would delay a step, so rendering runs in a thread, and the result is
cached for one second. Records are read once, incrementally, and only up to the version that the
leader reports as saved.

Charts have at most 220 points. A mean over 23 versions shows a 30 s stall as 1.8 s, so intervals and
bits also plot each bucket's maximum. Workers are cells by site and group, with a letter as well as a
colour; only those that are not active get a table row.

Later, the cells got their names as text, because a tooltip can be neither searched nor opened on a
phone. One 93.5 s interval flattened a whole chart, so values above four times the 90th percentile
are cut off and the caption states the maximum. A logarithmic axis would distort the stacked phases.
