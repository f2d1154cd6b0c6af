# Faults of many workers that slow several steps (open)

Each of these only costs time. The design notes have the measurements and the likely causes.

| Fault | Cost | How to reproduce it |
| --- | --- | --- |
| [Ten colluders in one group forge only their messages](../../design/corrections.md) | The leader supplies bundles in four or five versions. Among 16 simulated workers it does so in two or three, and the first excludes only two. | The expected failure `tests/protocol/test_open_limits.py::test_ten_colluders_that_forge_only_their_messages_slow_at_most_one_version` |
| [Nearly all workers of a large job are replaced at once](../../design/replanning.md#what-remains) | Their downloads saturate the leader's link, and intervals take 50 to 300 s. | It has no test. It was seen in the simulation with the links of 200M parameters and about 190 new workers. |
| [95% of the workers leave without replacements](../../design/replanning.md#what-remains) | The leader may compute every shard. | It has no test. It was seen with 480 simulated workers, and 16 survivors of 192 did not show it. |
| [Two workers in each group of seven freeze with their relays](../../design/late-cohorts.md#what-remains) | One step can take over three times as long. | It has no expected failure. It was seen on real processes, and the simulation's delay is at most 1.5 steps. |
