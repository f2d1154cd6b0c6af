# A resume renewed the bit budgets of the unsaved versions

- **Found by:** a review of the manual's changes. 0dd5fb1 behaved likewise, against its P6.
- **How it showed:** after `stop` and a resume, a worker and its relay could send a whole budget again for each of up to three versions.
- **Cause:** the worker kept its counts only through a rate reduction, and the relay only from one offer to the next.
- **Fix:** both keep the counts of their last 1,024 jobs by `job_id`. A leader that starts at a saved version assumes an earlier attempt
  in its first term too, and so believes a spent budget at once. At version 0 in the first term, it believes it after one refusal.
- **Tests:** `protocol/test_node_decisions.py -k byte_counts`, `protocol/test_budgets.py -k renew` and
  `protocol/test_version_budgets.py -k restarts`.
- **Cost:** the first three versions after a resume have no standing orders, as after a failover. If the budgets were spent, the leader
  computes those versions also after a resume.

## Spent budgets do not hang a version

On a loaded machine, a version had made no progress through nine failovers that were 8 s apart. In 35 simulated runs with 5 to 100
failovers in one version, 18 of which spent the budgets, every job ended once the failovers had. With spent budgets the leader
computes every shard itself, and a new leader starts again. So no version is saved while terms are shorter than that computation.
P6 leaves no other way, and the real run was not repeated.
