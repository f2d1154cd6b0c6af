# Three modes are removed

Seven switches gave 288 combinations, and each change of the leader had to keep all of them correct.
A mode stays only if a measurement shows a use. The last commit with these three is 45d3b6f.

| Mode | Measured | Decision |
| --- | --- | --- |
| `coding.schedule = "static"` | 2.2 to 2.6 times slower than the adaptive schedule ([one-machine-results.md](one-machine-results.md)). | Removed. `coding.spare_senders` and `coding.copies` hide more late senders. |
| `coding.routing = "fleet"` | 3.00 s a step against 2.98 s, with two thirds of the messages between sites ([sum-routing.md](sum-routing.md)). | Removed. `merged` also gives an owner one vector. |
| `coding.shared_optimizer` | No run gained from overriding the automatic rule ([data-plane.md](data-plane.md)). | The key is removed, and the rule stays. |

None of them changes a digest. The schema still decodes them, because stored jobs have them, and such
a job resumes with the defaults. The random schedules of the simulation draw more spare senders where
they drew the static schedule, so every other draw of a seed is the same.
