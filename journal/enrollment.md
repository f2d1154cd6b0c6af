# Enrolling autoscaled machines

A replacement machine has to get an identity without a person, while one identity stays one vote
and an excluded machine stays out. These options were compared by reasoning; none was timed.

| Option | Verdict |
| --- | --- |
| A pool of credentials in the machine image | Every machine could use every identity. |
| Coordinators sign certificates | Highly available, but puts the authority's key on three exposed machines, and needs a listener without client certificates on each. |
| A separate server beside the authority | Chosen. While it is down, no new machine enrolls; running ones are unaffected. |

With names from a counter, one machine could redeem a token many times: it would get many votes,
redraw its group, and return after an exclusion. The name is therefore the source address of the
connection. The costs: NAT makes many machines one, and an excluded address stays barred when the
cloud reassigns it. Someone with a token and many addresses is limited only by the token's count.
