# Copies of the totals wait for the update

## Problem

At 200M parameters each coordinator receives 244 MB a step: 81 MB of terms for its own slices, and
163 MB of copies of the other totals. A root sent its copies as soon as it had its slice of the update,
so they shared the links with the terms that were still on their way. On 480 machines the last relay had
its sum at 1.78 s, but the owners had their terms only at 2.33 s, and the links were then idle from
0.5 s to 1.6 s of the next step.

A relay also pushes its slice of the update to all 160 workers of its site: 53 MB. In each step, the
downloads of the slowest site ended along a ramp, as from 0.08 s to 0.51 s, while another site was done at
0.2 s. That is one relay that started last or was slow.

## Copies

| Option | Verdict |
| --- | --- |
| A root releases its copies with the next step's order | The last step has no next order, and a plan may wait for a verification that needs the copies. |
| The leader tells the roots when all slices are reported | 160 more frames from the busiest event loop. 107 flows then start at once and end together, so nothing is optimized until the end, and no timeout can tell a withheld copy from a slow one. |
| Each coordinator requests them once its own slices have left | Chosen. |

The owner's announcement names the relay. A coordinator has 24 MB of requests outstanding, 16 flows at
200M parameters, and 2 MB while it still awaits terms, which fills the wait for a late relay. A copy
that takes three times the median is requested from the owner; before, a withheld one was noticed only
0.6 s after the last other one. Both digests moved from the event loop to the optimizer's threads.

## One push for each slice

An owner sent each slice of the update to a relay of every site: 53 MB a step. It now sends a merged slice
to its root, and only the digest to the root's two children, which makes 22 MB. Its last six slices
still go directly, since the workers wait for those.

A child that forwarded whatever its root sent would spend its budget on false slices and be penalized
for them, so it checks the digest. A relay has no timer. It requests a missing slice from the owner when
the next step's order arrives, which is when the workers start to wait.

## The last slices of the update

| Option | Verdict |
| --- | --- |
| Fetch from another site | Its relay pushes the same slice at the same time, and a worker would need 320 more connections. |
| The owner splits its last slices over four relays each | It helps only against a late start, not a slow relay, and every coordinator would have to cache two sets of digests. |
| Fetch the last tenth through other relays of the site | Up to 63 MB a step from the owners, as much as one more push to every site. |
| Fetch the last 1/32, through four relays for each slice | Chosen: about 8 MB from each owner, and each relay serves 40 workers. |

A slice that a fetch has overtaken counts against its relay only if the push does not follow in time.
Otherwise the relay of the last slice would be penalized in every step.

## Estimates

A Monte Carlo model of the real job, with 200 MB/s for each coordinator and 64 MB/s for each flow,
gives these mean steps. They are not measurements, and the model lets both directions share a link.

| Change | With a shard of 0.61 s | With a shard of 0.4 s, packed and streamed messages |
| --- | --- | --- |
| None | 3.25 s | 2.50 s |
| Deferred copies | 2.97 s | 2.07 s |
| One push for each slice | 3.17 s | 2.38 s |
| Deferred copies and one push | 2.94 s | 1.92 s |
| Deferred copies and early fetches | 2.82 s | 1.97 s |
