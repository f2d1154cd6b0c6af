# Runs on separate machines

Each run answers a question that one machine cannot: its links have no limit, and its workers share their cores.

| Workers | Question |
| --- | --- |
| 12 | Do `benchmarks/fleet` and the peer still start on separate machines? |
| 48 | With a worker's load of the real job, which phase limits a step after each group of changes? Which DDP is the fastest? |
| 480 | Does the real job reach 1.5 s a step with eleven signers, and twice DDP's speed? What do faults cost it? |

On 48 workers, the audits' CPU time limits the step, and each relay has ten times its share of the slices. Only the
full fleet shows the relays' fan-in of 40 bundles, the tails of 480 machines and the leader's load.
