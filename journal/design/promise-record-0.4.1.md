# Records of clients' calls during the work on 0.4.1

The ids are those of an independent list of the 191 promises of 0.4.0: BR for the brief, CO for the core, ST for storage, SE for security,
JO for jobs, and the rest for upgrades, data, forecasts, nights and PyTorch. Neither record is of the release's last commit.

## An independent record, on 71e0feb

A model that wrote none of the code ran 12 loads on real processes in network namespaces, and checked them with its own checker: 17,396 calls,
244 faults, 114 jobs and 1,672 versions, of which 1,373 were compared with a run without faults. They include PyTorch jobs, separate relays,
full and hung disks, `replace-coordinator`, clock skew, and fleets that grow and shrink. The kernel's counts of bits gave only 10 checks. The
loads shared five cores, so each saved few versions. No version was lost or rolled back, and all 158 exclusions were of liars.

**Held,** with the count of checks. A verdict covers the checker's rules, not each clause of a promise.

BR-1 (1,884), BR-2 (22,255), BR-6 (2,542), BR-7 (1,398), BR-8 (1,398), CO-1 (259), CO-2 (2,697), CO-3 (68), CO-4 (1,018), CO-5 (1), CO-6
(1,399), CO-7 (349), CO-9 (62), CO-10 (1,454), CO-12 (447), CO-13 (4,912), CO-14 (4,979), CO-15 (62), CO-16 (207), CO-17 (2,626), CO-18
(10), CO-19 (2,625), CO-20 (969), CO-21 (776), CO-22 (592), CO-23 (32), CO-24 (1,423), CO-28 (1), ST-1 (8,182), ST-2 (58,358), ST-3 (364),
ST-4 (11,751), ST-5 (85), ST-6 (1,631), ST-8 (65), ST-9 (1), ST-10 (11,471), ST-11 (11,447), ST-12 (5), ST-13 (1), ST-14 (5,644), ST-15 (2),
ST-16 (2), ST-17 (22), ST-19 (903), ST-20 (1), ST-21 (16,100), ST-22 (235), SE-1 (3), SE-2 (948), SE-4 (775), SE-5 (6,538), SE-6 (82), SE-7
(17), SE-11 (1), SE-18 (4,127), SE-19 (16), JO-2 (27), JO-3 (4), JO-4 (70), JO-5 (2,913), JO-6 (5,694), JO-7 (10,497), JO-9 (11,872), JO-10
(5,041), JO-11 (2), JO-12 (130), JO-13 (31,180), JO-14 (347), JO-15 (14,660), JO-16 (315), JO-18 (4,316), JO-19 (2).

**Broken,** each by a separate script, and fixed since:

- BR-3 and BR-5: [an early submission fixed wrong home groups](../bugs/protocol/regrouping-unites-liars.md).
- BR-4 and CO-8: [a crashed worker delayed each rate reduction](../bugs/protocol/rate-reduction-waits-for-departed-workers.md).
- JO-1, JO-8 and ST-18: the resume of a job that never started had the wrong exit status.

**No evidence:** BR-9, BR-10, CO-11, CO-25 to CO-27, ST-7, SE-3, SE-8 to SE-10, SE-12 to SE-15, SE-17, JO-17 and JO-20, and the 93 promises
on upgrades, data, forecasts, nights and PyTorch, which this load does not exercise.

## `make check-promises`, after 20ff3c2

With seed 584947, on a machine that ran other tests too, the seven scenarios made 29,269 calls. 21 of the 22 verdicts were "held", and all 28
planted violations were detected. The forgery search [did not end](../bugs/tests/promise-check-draws-only-regrouping-attacks.md).

P4 was "broken" in 2 of 13,331 checks: in `colluders` and in `streams`, a wait for more versions exceeded its 90 s. Each wait included a `stop`
and a resume of the workload's own, which took 42 and 22 s, after which the workers loaded the job again. The check does not pause its
timeout for those. The two scenarios were run again with that seed and fewer other processes, and P4 held in 818 checks; the `colluders` of 71e0feb
did likewise, with 227 versions against 238. That suggests a starved machine, but does not show it, and the check is unchanged.
