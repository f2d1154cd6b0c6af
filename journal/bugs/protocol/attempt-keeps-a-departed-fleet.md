# An attempt keeps the fleet that it was planned for

- **Found by:** runs of 240 and 480 processes with a fixed time for each shard.
- **How it showed:** after the loss of a site, or of most workers, the leader recomputed shards one at a time for 7 to 40 steps' time.
  After a load of over 30 s, three workers computed the whole first step, and `status` said that there were none. One dead worker
  delayed a queued job by 10 s.
- **Cause:** only a lack of results ended an attempt, and the start had its own timeout. The status repeated the reason of a stall
  until the next saved version.
- **Fix:** [one rule](../../design/replanning.md) for all three. The status shows the present activity, and the stall's reason as an earlier one.
- **Tests:** `protocol/test_replanning.py`, `monitoring/test_timeline.py`, and the seeds from 4,000,000 of both searches.
