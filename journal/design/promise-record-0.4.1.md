# Records of clients' calls during the work on 0.4.1

The ids are those of an independent list of the 191 promises of 0.4.0: BR for the brief, CO for the core, ST for storage, SE for security,
JO for jobs, and the rest for upgrades, data, forecasts, nights and PyTorch. The first record below is the latest; each is of the commit that
its heading names.

## An independent record, on 4653c025

A model that wrote none of the code ran another tester's loads on real processes in network namespaces. Threads recorded each call and its
result during kills, pauses, partitions, power losses, liars, and full, hung, empty and corrupt disks. A checker that imports nothing from
gradcode compared the record with the promises. Nine random loads of 180 s (seed 4653) and four scripted scenarios ran on 20 cores, which
other tests also used. The PyTorch load saved only 25 versions, so a second one of 120 s without operator commands was added.

**Totals:** 14 runs, 26,256 calls, 188 faults, 166 jobs (16 of PyTorch), 2,439 versions and 343,342 checks, of which 2 failed. 2,057
versions were compared with a run without faults. No version was lost or rolled back, and all 180 exclusions were of liars. The checker
detected all 21 planted violations. Of the promises, 76 held, 1 is broken by the checker's rule, and 114 have no evidence in the record; a
separate script broke two of those.

The same loads on 41977223 had 14 runs, 23,657 calls and 211 faults, with 77 promises held and none broken, and scripts found two further
bugs.

**Held,** with the count of checks. A verdict covers the checker's rules, not each clause of a promise.

BR-1 (2,761), BR-2 (47,750), BR-3 (2,076), BR-4 (622), BR-5 (180), BR-6 (7,482), BR-7 (2,057), BR-8 (2,057), CO-2 (4,104), CO-3 (19),
CO-4 (1,693), CO-6 (2,057), CO-7 (183), CO-8 (614), CO-9 (8), CO-10 (2,057), CO-12 (614), CO-13 (9,000), CO-14 (9,096), CO-15 (5),
CO-16 (180), CO-17 (7,492), CO-18 (1), CO-19 (3,752), CO-20 (1,693), CO-21 (1,563), CO-22 (614), CO-24 (2,057), ST-1 (10,463),
ST-2 (139,218), ST-3 (474), ST-4 (20,541), ST-5 (237), ST-6 (2,345), ST-8 (70), ST-10 (12), ST-12 (16), ST-13 (2), ST-14 (6,932), ST-15 (1),
ST-16 (1), ST-17 (17), ST-18 (20,888), ST-19 (1,946), ST-20 (2), ST-21 (41,943), SE-1 (3), SE-2 (695), SE-3 (3), SE-4 (1,563),
SE-5 (12,288), SE-6 (16), SE-7 (17), SE-18 (7,438), SE-19 (3), JO-1 (490), JO-2 (2), JO-3 (3), JO-4 (20), JO-5 (6,764), JO-6 (17,734),
JO-7 (24,055), JO-8 (4,612), JO-9 (25,145), JO-10 (9,166), JO-11 (1), JO-12 (787), JO-13 (50,191), JO-14 (183), JO-15 (16,813), JO-16 (406),
JO-18 (8,729), JO-19 (2), PT12 (27), PT13 (177), PT18 (177).

**Broken,** and not fixed:

- ST-11, in 2 of 20 checks, by the rule that all replicas recover within 90 s. A coordinator that reboots with a full disk stays
  `recovering` until the disk has room, since it must copy its peers' blobs before it votes. The promise's own clause held: the other two
  elected a leader within 3 s of the restart and finished jobs, and all 99 `status` calls of a client with all three addresses succeeded.
  The third served 2 s after space was freed. Until then the cluster has no spare vote, and the manual says without this exception that a
  full replica still votes and that a restart works with full disks. The cause is not the machine's load: the same faults repeated it on
  this commit and on 41977223.
- PT9 and PT10, by a separate script: a padded model that computes its errors with a sum inside `torch.vmap` is accepted with weights from
  `softmax(0)`, and trains a bias of 1.18 against 2.52 to 4.51 in plain PyTorch. Without `vmap` it exits 2. This widens [an open
  bug](../bugs/pytorch/function-transform-disables-the-loss-checks.md), which names only a layer inside `vmap`. 0.4.0 has it too.

**No evidence:** BR-9, BR-10, CO-1, CO-5, CO-11, CO-23, CO-25 to CO-28, ST-7, ST-9, ST-22, SE-8 to SE-15, SE-17, JO-17, JO-20, and the
promises on upgrades, data, forecasts, nights and PyTorch, except PT12, PT13 and PT18.

A further script killed `train` three times, and read the stopped run with each combination of current, restored and deleted replicas. None
of the 57 reads returned less than a version that a client had seen, and each one with two current replicas succeeded.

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
