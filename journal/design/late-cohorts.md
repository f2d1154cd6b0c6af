# Hedging a cohort of which most is late

A term is late only among its peers, so a cohort without a median waited for a stall of three steps. That rule protects a congested
network from resends. Two faults hid behind it.

## The problem

Delays are in median steps beyond a run without faults, from `tests/protocol/test_slice_deadlines.py`.

| Fault | Before | After |
| --- | --- | --- |
| All 3 or 9 relays report complete sums and send none; the total delay | 8.9 to 11.6 | Below 1 |
| Two workers of each group of seven pause with their relays; the longest delay of a step in 12 seeds | Over 6 in seven seeds, up to about 14 | 1.0 to 1.5 |

Seed 53171 of the simulation has the first fault, and was stuck for 304 s.

- **Paused relays.** A cohort is the terms of one lane and one owner: four or five of a lane's 14. Three paused relays in one cohort
  left it without a median, and none of the late relays replied, which looked like a broken network. The replacement was then the
  relay with the fewest slices, which is a paused one that has just lost its slice. Each such round waited 1.5 times longer.
- **False receipts.** A relay that replied was excused until the stall. Its slice then went to a second liar, the resend spent
  the senders' budgets, and the leader computed the bundles. An overtaken relay got one point, so that took three steps.

## What the leader does now

1. A relay that has sent neither a term nor a reply is silent once most relays of its lane have. All of its slices move at once.
   That was not enough on real processes: a small model uses five or six of a site's 14 relays, and in one of 14 rounds three of five were paused.
   So workers' relays are also silent if any relay has been heard and they are no more than `s` for each of the lane's groups.
2. A replacement is not a relay that was late in this attempt, and is preferably one that has delivered.
3. A term is withheld if its relay reported a complete sum one and a half uploads ago. It is ordered from a relay that has delivered, or else
   added by the leader. While the cohort has no median, one such term is outstanding, and one more for each that its replacement
   has overtaken. An overtaken relay goes on probation at once. A merged slice is first unmerged, and if its direct terms
   precede every merged term, all are. A follower's slices wait until it has reported a term or a relay has been overtaken.

The last two rules came from failed tests: a paused owner made its relays look like liars, and with unreachable roots the leader's own
slices finished so early that both followers were penalized.

## Options that were rejected on paper

- **Treat a complete sum as proof that the network works, and reroute a third.** Congestion at the owners delays complete sums too.
  With no relay that has delivered, a third of all parts would go to the leader, which is over 10 GB at 200M parameters.
- **Send one slice to the leader as a probe, and replace every relay if it arrives first.** On a congested uplink, 120 small flows
  of parts can overtake 160 larger flows of terms, and a whole honest site would lose its relays. Hence only the overtaken relay
  is penalized, and the window grows as in TCP's slow start.

## What remains

With 42 real workers of which 12 were paused, on an overloaded machine, the longest interval of a round was 0.5 to 1.4 s, at a median of 0.4 s.
The longest ones waited for a bundle and not for a relay. The likely causes are a team with two paused members, which needs a recruit, and
workers that ask paused relays for the update's slices before the leader.

## What a slice can wait for

This list is from reading the leader's code.

| State | What ends it |
| --- | --- |
| A bundle lacks senders | A recruit, then the leader's computation or a refusal after one stall |
| A relay is gone, silent, or withholds its sum | The rules above |
| Most relays of a lane are silent beyond that number, or claim to lack most bundles | The stall of three steps, then a third of the slices in each round |
| A follower lacks the plan, the parent or a term | The owner hedge, once the leader's slices are done. It [needed a cut](../bugs/protocol/late-owner-needs-every-cut.md) before. |
| The leader as a relay lacks parts | Other senders after one stall |
| Anything else | The refusal after ten stalls |
