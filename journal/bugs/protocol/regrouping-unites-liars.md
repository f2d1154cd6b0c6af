# 8.4: two liars in every group forged a version once groups were merged, refilled or drawn again

- **Found by:** reading the manual against the brief, and then the adversary's simulation.
- **How it showed:** twelve colluders, two in each of six groups, followed the protocol until honest workers had left or joined.
  After a merge, a refill or the draw of a seventh group, a version with a wrong gradient was saved. On real processes the
  same followed the loss of every honest worker. Without a move, all twelve were excluded.
- **Cause:** a shard needed eleven signers, three of them in its current group. A move put three colluders into one group, and
  the other eight signers could be anywhere.
- **Fix:** each worker keeps a home group, stored with the groups, and a shard also needs three signers of one home group.
  The scheduler reserves those audits. The home group may be any, so a group that was refilled from many others still has one.
  Home groups start with the sixth group: until then two liars in each are at most ten, which the count alone stops.
- **A gap in that fix:** an independent test of the core resumed a job after another had run, and two forged versions were saved:
  the other job had overwritten the note. The note `control/home-groups` now keeps those of earlier jobs. It has at most 2 MiB,
  since every coordinator holds it in memory. The tests are `-k another_job` in `storage/test_control_log.py` and below.
- **Rejected:**
  - *Three signers of one home group within the shard's group.* A refill takes about one worker from each donor, so after the
    loss of a site the leader would recompute a third of the shards in every step.
  - *Three signers that have shared a group in every draw.* A fleet that grows to 30 groups has about 450 boundaries
    among 480 workers, so no three have.
- **A second gap:** a fleet that had grown from six groups to nine, with two colluders in each of the nine, saved a forged version
  after a merge, a refill or further growth. Its workers still had the first six home groups. The three signers need not be the same
  for each draw, and none are needed for an assignment that preceded a signer's arrival. So the leader stores the groups that each
  move replaces (`former_groups`), and the rule checks each of them. The list has 64 entries, since a note has at most 4 MiB and
  is written at each join; the home groups never expire. The tests are `-k "grown or former"` below, and the seeds from 3,000,000.
  Simulated with 48 shards and growth from 6 to 13 groups, then churn or the loss of 60% of the workers, it added at most 0.6% to the
  gradients of a run, and nothing to the step time.
- **A third gap:** an independent test of the core submitted a job for its whole fleet while two workers were connected. They were
  drawn into the expected groups, which started the home groups, so nearly all later workers got home group 0. A first draw is now
  stored only once enough workers respond to fill one group. The test is `-k wait_for_the_fleet` below.
- **Tests:** `protocol/test_liars_in_every_group.py`, `verification/test_check.py -k home`, `cluster/test_collusion.py -k six_groups`.
  The adversary's seeds from 2,000,000 draw such attacks.
- **Cost:** simulated with 192 workers and 48 shards, the step time was within 1.5% and the number of gradients equal, after
  the loss of a group, of a site, or of 60% or 85% of the workers, and after churn with growth. If no home group has three
  usable workers, the leader recomputes every shard. With `coding.audits = 0`, a shard of a mixed group can need up to two
  more signers. The note `control/groups` doubles from six groups.
