# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. Each
[bug](#bugs) has a file too.

## Open problems

### The real job

[time-tables.md](design/time-tables.md) has the evidence, and [fleet-runs.md](design/fleet-runs.md) the earlier runs.

- 480 Zen 4 machines take 4.76 s a step, 2.9 times their limit (goal 1.5 times), so a night takes 6.6 hours. Each plan waits for the
  verification of the step before last, and the workers' cores are idle for 48% of the time.
- The preemption of 144 workers costs 77 s, and ten colluders 23 s (goal: one step). The leader's death gives an interval of 11 s, and a
  handover one of 10 to 17 s (goal 6).
- A worker with its relay peaks at 3.9 to 4.4 GB (goal 3), and a coordinator at 12 GB (goal 6.5).
- The stores send 2.1 TB a night, where one machine's measurement predicts 0.6.
- The passes of the model do not overlap the download.
- With 4M parameters, 480 four-core machines take a median of 0.67 s a step (goal 0.25), and 960 workers on them 1.0 s. Slow links have run
  only on 48 one-core machines.
- A leader with a slow disk hands over after 11 s (goal 10).
- `gradcode plan` is fitted to three runs, one of them at 480 workers, and no other has checked it. Small
  models have no calibration.
- Each time that the leader takes over further bundles, all terms are sent again: up to 16 bytes a parameter
  in a simulated step whose workers stall for seconds, against 2.6. It could wait and take them over at once.

### GPUs

- The forecaster's [CUDA backend](design/gpu-backend.md) gives the CPU's bits on one H200, but no command selects it. PyTorch
  models have no GPU support. `design/gpu-patches/` has the unmerged options for both, written against commit d36923e.

### Faults

See the [open bugs](#open). The simulation's liveness timeout above 48 workers is weaker than at 17e14fc, and
the search for slow schedules has not run at 200M ([X6](bugs/jobs/x6-open-faults.md)).

### Models and data

- One wide MLP with unscaled inputs ends about 15% above PyTorch's error, a third of the seeds' deviation:
  Adam acts on first gradients that are below the noise. Sending their signs or repeating the first steps
  did not close the gap ([axis-factors.md](design/axis-factors.md)).
- On 32 samples, 2-D convolutions and a narrow LSTM take about 1.5 times as long as in plain PyTorch,
  which is the goal. `RNN`, cell modules and strided depthwise layers are unmeasured
  ([pytorch-layers.md](design/pytorch-layers.md)).
- On small tables the forecaster learns interactions of three covariates only in part.
- A calendar whose rule has recurred too rarely to differ from missing rows is accepted, mostly in
  tables of at most 14 rows ([table-checks.md](design/table-checks.md)).
- The 2-bit update's quality at 200M parameters, and the default batch of 15,360 for 480 workers, are
  unmeasured.
- Reads fetch whole blocks; range reads are untried ([batch-reads.md](design/batch-reads.md)).
- A resume cannot wait in the queue ([job-queue.md](design/job-queue.md)).

## Index

### The step

- [A data plane that waits for no machine](design/data-plane.md)
- [The shape of the step protocol](design/step-protocol.md)
- [Verification as a count of signers](design/signer-count.md)
- [Shards from the batch, groups from the fleet](design/elastic-groups.md)
- [The time to the first version](design/start-time.md)
- [The adaptive schedule and the audit's timing](design/adaptive-schedule.md)
- [What a lie costs](design/corrections.md)
- [Building and saving a version by range](design/step-builder.md)
- [A coordinator's CPU time in a step](design/coordinator-cpu.md)
- [A follower stores the totals before it optimizes them](design/lagging-followers.md)
- [A snapshot reuses a few pages](design/snapshot-writes.md)
- [Versions share one vector of moments](design/shared-moments.md)
- [Copies of the totals wait for the update](design/deferred-copies.md)
- [A worker's CPU and memory in one step](design/worker-step.md)
- [Two vectors of weights, and undo logs](design/worker-memory.md)
- [A limit on the gradients that a worker holds](design/gradient-capacity.md)
- [The simulated step, and the scheduler's share of it](design/simulated-step.md)
- [The scale rule](design/scale-rule.md)
- [Finer scales for a useless bound](design/scale-refinement.md)
- [The DIANA reference](design/diana-reference.md)
- [The first step after the loss of a site](design/site-loss.md)
- [One rule for the start, a loss and an arrival](design/replanning.md)
- [Where the time of a failover goes](design/failover-time.md)
- [Relays on the worker machines](design/hosted-relays.md)
- [The stand-in on one machine](design/stand-in.md)
- [Hedging a cohort of which most is late](design/late-cohorts.md)

### Designs that the data plane replaced

- [Scheduling groups outside the leader](design/dispatchers.md)
- [Sending parts during the quantization](design/part-streaming.md)
- [Entropy coding of sums and messages](design/entropy-coding.md)
- [One codeword per shard](design/shard-codewords.md)
- [A small step on 480 machines](design/relay-pipeline.md)
- [How the sum reaches the leader](design/sum-routing.md)
- [Three modes are removed](design/removed-modes.md)
- [The update is pushed by chunk](design/update-streaming.md)
- [A step at 200M parameters](design/large-step.md)
- [Small steps on one machine](design/small-steps.md)
- [Scaling to 480 machines](design/scaling.md)
- [Reading a dataset once per site](design/block-sharing.md)

### Numerics

- [Factors for rows and columns](design/axis-factors.md)
- [The noise gate](design/noise-gate.md)
- [Two bits for the update](design/update-bits.md)
- [Primes and the learning rate](design/compression-presets.md)
- [The mixed precision, and what replay compares with](design/mixed-precision.md)
- [Native kernels](design/kernels.md)
- [The int16 matrix product](design/integer-matrix-product.md)
- [A shard at the roofline: sparse products and no stored gradient](design/sparse-products.md)
- [Screening the `up` products with int8](design/screened-products.md)
- [The forecaster on a GPU](design/gpu-backend.md)

### The forecaster and its data

- [The forecaster](design/forecaster.md)
- [Covariate tables, defaults and declared closures](design/covariate-tables.md)
- [Keeping the records of planned rows](design/planned-rows-comparison.md)
- [Plans belong in covariate tables](design/plans-in-covariate-tables.md)
- [Future covariates on small tables](design/covariate-effects.md)
- [A quasi-likelihood regression for the covariate effects](design/likelihood-model.md)
- [A pooled baseline for busy and sparse lanes](design/pooled-baseline.md)
- [Changes of level](design/level-changes.md)
- [The default schedule and batch of a long job and a large fleet](design/schedule-and-batch.md)
- [A dataset of 3 TB](design/large-datasets.md)
- [Small tables](design/small-tables.md)
- [An honest gate for a model that trains on the newest rows](design/quality-gate.md)
- [Calendars and ambiguous values](design/calendars.md)
- [Tables that were misread, and faults that were taken for bad input](design/table-checks.md)
- [Declared rules for overlapping files, HTTP tables, edge periods and omitted zeros](design/declared-ingest-rules.md)
- [Dataset format 1 and prepare](design/dataset-format.md)
- [Dataset format 2, and a parallel prepare](design/dataset-format-2.md)
- [Writes to a dataset's store](design/store-writes.md)
- [The check of each series](design/series-check.md)
- [The night as a command](design/night-command.md)
- [Backtests, past columns and weights](design/backtest.md)
- [The comparison with a tuned LightGBM](design/tuned-lightgbm.md)
- [A mean beside the quantiles](design/forecast-mean.md)
- [Batches that reuse their blocks](design/batch-reads.md)

### PyTorch

- [PyTorch: the same bits on every machine](design/pytorch-numerics.md)
- [PyTorch: an allowlist of operators, and a stricter join test](design/pytorch-operators.md)
- [PyTorch: convolutions and LSTMs at plain PyTorch's speed](design/pytorch-layers.md)
- [State that a PyTorch forward pass changes](design/pytorch-state.md)
- [A user's optimizer and schedule](design/pytorch-optimizer.md)
- [Running a user's PyTorch code as it is](design/pytorch-user-code.md)
- [Lightning modules and forecasting libraries](design/lightning.md)
- [Datasets larger than memory](design/parquet-datasets.md)
- [Packages for each job](design/job-packages.md)
- [The divisor of a PyTorch loss](design/loss-divisor.md)
- [Exact values beside a quantized gradient](design/gradient-metadata.md)

### Storage and leadership

- [Timeouts before a leader's first step](design/inherited-timings.md)
- [Append latency](design/append-latency.md)
- [The leader lease](design/leader-lease.md)
- [The best-placed coordinator leads](design/leader-handover.md)
- [Leadership follows progress](design/leadership-follows-progress.md)
- [Replica recovery](design/replica-recovery.md)
- [A synced commit count](design/commit-count.md)
- [A resume reads the job's stored manifest](design/resume-from-manifest.md)
- [What grows with churn and with versions](design/control-log.md)
- [Which etcd releases are refused](design/etcd-releases.md)

### Transport and identities

- [Transport: who drives TLS](design/transport.md)
- [Large payloads leave the event loop](design/bulk-streams.md)
- [Quotas for identities and source addresses](design/quotas.md)
- [Joining traffic, unreported quotients, and the key of a proof](design/traffic-and-proofs.md)
- [Enrolling autoscaled machines](design/enrollment.md)
- [One set of revocation records](design/revocation-records.md)
- [A dataset's secrets and a relay's address](design/dataset-secrets.md)

### Jobs and operation

- [A queue, and what one job may do to another](design/job-queue.md)
- [Validation at fixed versions, and deterministic early stopping](design/stored-validation.md)
- [Unattended nights: outages, retention and the timeline](design/unattended-nights.md)
- [Starting, stopping and resuming a local cluster](design/local-cluster.md)
- [The package version](design/package-version.md)
- [The status page](design/status-page.md)
- [The trace and the critical path](design/critical-path.md)
- [Reports of what no leader saw](design/outage-reports.md)
- [The cost model](design/planning.md)
- [The time of every command](design/command-times.md)
- [A new user's trial](design/user-trial.md)

### Checks

- [The promise check as one command](design/promise-check.md)
- [The schedule of CI](design/ci-schedule.md)
- [The deterministic simulation, and the bugs that it found](design/simulation.md)
- [Adversaries that search for a forgery and for the slowest schedule](design/adversary.md)
- [Fault files and tests on real processes](design/fault-tests.md)
- [Fault runs on separate machines](design/real-machine-faults.md)
- [The history check](design/history-check.md)
- [The final check of every promise](design/final-check.md)
- [A verdict for each promise at a27a86e](design/promise-verdicts.md)
- [Contradictions in the documents](design/contradictions.md)
- [Changed tests and weaker promises](design/changed-tests.md)
- [Changed tests of 0.5.0: losses, hooks and plans](design/changed-tests-0.5.0-declarations.md)
- [Changed protocol tests of 0.5.0, and new searches](design/changed-tests-0.5.0-protocol.md)
- [Changed tests of 0.5.0: the forecaster and the gate](design/changed-tests-0.5.0-forecaster.md)
- [Other changed tests of 0.5.0, and P5 under replans](design/changed-tests-0.5.0-other.md)

### Measurements

- [The first changes of 0.5.0 against 0.4.1, on one machine](design/first-comparison-of-0.5.0.md)
- [Records of clients' calls](design/promise-record-0.4.1.md)
- [Records of clients' calls for 0.5.0, forced faults and changed tests](design/promise-record-0.5.0.md)
- [Suspicions about 0.4.0](design/suspicions-of-0.4.0.md)
- [What the fixes of 0.4.1 cost a step](design/cost-of-0.4.1.md)
- [Speed work that did not land](design/unlanded-speed-work.md)
- [Baseline](design/baseline.md)
- [Measurements on one machine](design/one-machine-results.md)
- [Tuning the peers](design/peer-tuning.md)
- [A peer that reduces over many flows](design/multi-flow-peer.md)
- [The published figures of commit 17e14fc](design/figures-17e14fc.md)
- [Where the time goes](design/time-tables.md)
- [Runs on separate machines](design/fleet-runs.md)
- [The published figures of the mixed precision](design/figures-mixed-precision.md)

## Bugs

### Open

The [README](../README.md#known-issues) describes these for users, and [another page](../docs/known-issues.md) those that
only cost time. An inherent limit is on the page of the manual that it concerns.

- [A replan can leave a wrong part unused, and its sender is then not excluded](bugs/protocol/replan-leaves-a-wrong-part-unused.md)
- [A new job reads most blobs of a dataset of up to 131,072 series](bugs/data/pooled-baseline-reads-every-group.md)
- [The test of the fleet's table can measure too few versions](bugs/tests/fleet-table-test-measures-too-few-versions.md)
- [ci-2: five long tests fail on an overloaded machine (open in part)](bugs/tests/ci-2-tests-fail-under-overload.md)
- [ci-6: probation kept a liar from its exclusion (open in part)](bugs/tests/ci-6-probation-kept-a-liar-from-its-exclusion.md)
- [D1: a calendar without an interval was accepted; short tables (open)](bugs/data/d1-irregular-calendar.md)
- [H3: honest workers could be excluded (open in part)](bugs/protocol/h3-unjust-exclusions.md)
- [H5: some lies lead to no exclusion (open in part)](bugs/protocol/h5-lies-without-exclusion.md)
- [H8: faults that slow every step (open in part)](bugs/protocol/h8-suspected-slowdowns.md)
- [H11: suspicions about credentials (open in part)](bugs/protocol/h11-credential-suspicions.md)
- [H13: suspicions about the gate and the forecasts (open in part)](bugs/forecaster/h13-forecast-suspicions.md)
- [H15: suspicions about PyTorch jobs (open in part)](bugs/pytorch/h15-pytorch-suspicions.md)
- [K6: one token's holder got a forged version saved (open in part)](bugs/security/k6-token-holder-forges-version.md)
- [protocol-1: a dispute is dropped if its parent version was pruned (open)](bugs/protocol/protocol-1-dispute-with-pruned-parent.md)
- [review2-1: a shard's first copies can share a host (open in part)](bugs/protocol/review2-1-team-shares-a-host.md)
- [S3: a firewall between the workers blocked the first version (open in part)](bugs/protocol/s3-firewall-between-workers.md)
- [S16: a save came 22 s after an election (open)](bugs/storage/s16-late-save-after-power-loss.md)
- [torch3-1: uninitialized memory in a dataset could block a resume (open in part)](bugs/pytorch/torch3-1-uninitialized-memory-blocks-resume.md)
- [V18: `storage.keep_versions = 250` left 11 versions exportable (open in part)](bugs/storage/v18-kept-versions-not-exportable.md)
- [V21: with one coordinator down, a reboot of a second stops all saves (open)](bugs/storage/v21-reboot-with-one-down.md)
- [X6: the faults that commit 47cc9fb left (open in part)](bugs/jobs/x6-open-faults.md)
- [Other NumPy kernels remove honest workers (open)](bugs/pytorch/numpy-kernels-remove-honest-workers.md)
- [The checks miss a relation in a large batch or in a random branch (open)](bugs/pytorch/checks-miss-large-batches-and-random-branches.md)
- [A few settled series are off by over 5 times (open)](bugs/forecaster/settled-series-are-grossly-wrong.md)
- [The level mask removed the season, and took temporary levels for changes (open in part)](bugs/forecaster/level-mask-hides-season.md)
- [A slow restore of the authority withdrew its tokens for good (open in part)](bugs/security/restore-withdraws-live-tokens.md)
- [A leader that lost 10 to 30% of its packets keeps the lease (open)](bugs/storage/lossy-leader-keeps-its-lease.md)
- [An operator's old key stayed valid after a new enrollment (open in part)](bugs/security/operator-keeps-old-key.md)
- [A monthly lane that rose or reopened was forecast at its former level (open in part)](bugs/forecaster/monthly-rise-or-reopening-is-missed.md)
- [An hourly table misses a weekly peak of two hours (open)](bugs/forecaster/short-weekly-peak-is-missed.md)
- [After a spike, the leader computes the bundles of a DIANA job (open)](bugs/protocol/spike-stays-in-diana-reference.md)
- [`jobs` lists a job as exportable whose inputs are lost (open)](bugs/storage/job-without-inputs-is-listed.md)
- [After a change of its code, a worse PyTorch model replaced `current` (open in part)](bugs/operations/night-scores-previous-model-with-new-code.md)
- [A planned change of a constant covariate doubled a PyTorch forecast (open for small values)](bugs/pytorch/constant-covariate-is-unbounded-input.md)
- [Demand that built up in a flagged peak season was forecast to last (open in part)](bugs/forecaster/peak-that-builds-up-is-continued.md)
- [A restart of a worker or relay renews its bit budget (open)](bugs/protocol/restart-renews-bit-budgets.md)
- [After an address exchange, one revocation bars both addresses (open in part)](bugs/security/revocation-bars-exchanged-address.md)
- [An interrupted `submit` keeps the inputs of later jobs for a day (open)](bugs/storage/interrupted-submit-keeps-later-inputs.md)
- [A lane that began on 31 May got one day's volume for June (open in part)](bugs/forecaster/first-period-of-launch-is-partial.md)
- [A seasonal weekly lane was forecast as 0 for its next season (open in part)](bugs/forecaster/weekly-off-season-is-taken-for-a-stop.md)
- [On a full disk, etcd can lack the room to restart for a minute (open)](bugs/storage/etcd-restarts-without-room-for-its-log.md)
- [The horizon's last time step ignores the covariate of the next one (open)](bugs/forecaster/last-step-ignores-next-covariate.md)
- [Covariate effects that the fit misses or distorts (open)](bugs/forecaster/effect-limits.md)
- [Tables that the pooled baseline gets wrong (open)](bugs/forecaster/baseline-limits.md)
- [A promotion whose effect has weakened makes the gate reject every model (open)](bugs/forecaster/weakened-effect-holds-every-model.md)
- [Faults of many workers that slow several steps (open)](bugs/protocol/slow-steps-after-large-faults.md)
- [An hourly lane lost its weekly peak day for four weeks after its volume tripled (open in part)](bugs/forecaster/rise-hides-weekly-peak.md)

### Fixed or refuted

#### Data

- [The records of planned rows took ten times the memory of an append](bugs/data/planned-rows-exceed-memory-limit.md)
- [An extended plan file overwrites the actual covariates of skipped files](bugs/data/extended-plan-overwrites-actual-values.md)
- [In a growing directory, each Monday's file deleted that week's plan](bugs/data/first-target-deletes-plan.md)
- [With a plan of several weeks, an append wrote 170 times its size, and exceeds `--memory-mb`](bugs/data/planned-rows-inflate-appends.md)
- [The second half of a week's plan replaced the first](bugs/data/second-half-of-plan-replaces-first.md)
- [A week whose whole plan a replacing export withdraws keeps its mean](bugs/data/withdrawn-week-keeps-its-mean.md)
- [After a plan that keeps its elapsed days is extended, nights refuse the week's shipments](bugs/operations/extended-plan-blocks-rest-of-week.md)
- [After an upgrade, an idle series' remaining plan is refused](bugs/data/idle-series-plan-is-refused-after-upgrade.md)
- [A replacing export erases the elapsed days of a plan that is an earlier table](bugs/operations/export-erases-earlier-plan-table.md)
- [Under `replace`, a new day beside a correction replaced the sum of its week](bugs/data/new-day-beside-correction-replaces-its-week.md)
- [With sums, a first night skipped a file that had returned to its earlier bytes](bugs/operations/first-night-skips-reverted-file-of-sums.md)
- [A plan was refused after a history that ended within a week](bugs/data/plan-after-unplanned-week-is-refused.md)
- [A plan was refused while one series had no target in the current week](bugs/data/idle-series-blocks-plan-table.md)
- [A window that starts inside a week's first day dropped that day's earlier rows](bugs/data/rows-18-window-inside-first-day-of-week.md)
- [A1: an append with a lower UTC offset moved the history](bugs/data/a1-new-utc-offset-moves-history.md)
- [A2: a month-to-date file was summed again each night; partial copies under a new name](bugs/data/a2-grown-file-is-summed-again.md)
- [A3: `--identical-files add` doubled a growing directory](bugs/data/a3-add-doubles-directory.md)
- [A4: two concurrent appends both succeeded and lost rows](bugs/data/a4-concurrent-appends-lose-rows.md)
- [A5: an append forgot `data.time_format`](bugs/data/a5-append-forgets-time-format.md)
- [A6: one file changed the date order of later appends](bugs/data/a6-one-file-changes-date-order.md)
- [A7: a partition column lost to its alias](bugs/data/a7-partition-loses-to-alias.md)
- [A8: one shifted date swapped day and year](bugs/data/a8-shifted-date-swaps-day-and-year.md)
- [A9: an equal file of another directory was skipped](bugs/data/a9-equal-file-is-skipped.md)
- [A10: `--commit` published a part of earlier content](bugs/data/a10-commit-publishes-stale-part.md)
- [A11: `--commit` published pruned blobs](bugs/data/a11-commit-publishes-pruned-blobs.md)
- [A12: each `--scan` part settled ambiguous numbers alone](bugs/data/a12-scan-settles-numbers-alone.md)
- [A13: a replaced Parquet file was read as a mix](bugs/data/a13-replaced-file-is-mixed.md)
- [A14: a download that ended early gave a shorter table](bugs/data/a14-reset-truncates-download.md)
- [A15: a reset in an HTTP listing dropped a subdirectory](bugs/data/a15-reset-drops-subdirectory.md)
- [A16: the partitions of an HTTP directory merged](bugs/data/a16-http-partitions-merge.md)
- [A17: zip members were dropped or doubled](bugs/data/a17-zip-members-are-dropped.md)
- [A18: partitions that link to one file were read once](bugs/data/a18-linked-partitions-are-dropped.md)
- [A19: data rows above the header were dropped](bugs/data/a19-rows-above-header.md)
- [A20: a corrupt xz stream dropped the later rows](bugs/data/a20-corrupt-xz-stream.md)
- [A23: concurrent `--write` stages deleted each other's blobs](bugs/data/a23-writes-delete-shared-blobs.md)
- [clients2-2: a prune that stalled for 60 s deleted the blobs of a later append](bugs/data/clients2-2-stalled-prune-deletes-later-blobs.md)
- [clients2-3: `predict` misdated the training table by a week](bugs/data/clients2-3-predict-ignores-week-format.md)
- [clients2-7: `predict` read a prepared dataset without the model's `data.missing`](bugs/data/clients2-7-predict-ignores-missing-rule.md)
- [clients3-1: a file that grew by the rows of other appended files was summed twice](bugs/data/clients3-1-grown-file-adds-merged-rows-twice.md)
- [clients3-4: over HTTP, removed rows were read, and a file with two links was read twice](bugs/data/clients3-4-http-table-is-read-twice.md)
- [clients4-4: an HTTP listing lost its later pages if its URL had a password or redirected](bugs/data/clients4-4-listing-loses-later-pages.md)
- [clients4-5: a file was refused if its new day had the volumes of the week so far](bugs/data/clients4-5-equal-volumes-are-refused.md)
- [clients-2: a process did not see new files on S3](bugs/data/clients-2-s3-listing-cache-hides-new-files.md)
- [clients-4: an overwritten Hive table and a zipped Databricks export were doubled](bugs/data/clients-4-overwritten-hive-table-is-read-twice.md)
- [D2: weekly pandas Periods were read as years](bugs/data/d2-weekly-periods.md)
- [D3: a compacted Delta table was read with its removed files](bugs/data/d3-delta-table.md)
- [D4: a flipped bit in a Parquet page was read](bugs/data/d4-parquet-checksum.md)
- [D5: a no-break space split a series without a message](bugs/data/d5-invisible-characters.md)
- [D6: a delta-encoded text column was refused](bugs/data/d6-delta-encoding.md)
- [data2-1: a paged HTTP listing gave only its first page](bugs/data/data2-1-paged-listing-drops-files.md)
- [data2-4: a renamed sliding window was added whole to weekly or monthly sums](bugs/data/data2-4-window-over-weekly-sums.md)
- [data2-6: names that start with `http`, and future rows above a header, were dropped](bugs/data/data2-6-readers-drop-rows.md)
- [data4-1: a paged SeaweedFS listing ended early if a name had `&`, `+`, `#`, `;` or `%20`](bugs/data/data4-1-unescaped-page-link-drops-files.md)
- [data4-2: URLs that differed only in their query counted as one file](bugs/data/data4-2-queries-count-as-one-file.md)
- [data4-3: a grown file was refused on a day of zeros](bugs/data/data4-3-zero-day-is-refused.md)
- [data4-5: a redirected subdirectory of a listing lost its rows](bugs/data/data4-5-redirected-subdirectory-loses-rows.md)
- [data4-6: a listing with changing queries was refused, or summed again](bugs/data/data4-6-signed-listing-is-summed-again.md)
- [data4-7: files behind a gateway that signs its redirects got 403](bugs/data/data4-7-signing-redirect-is-bypassed.md)
- [data4-8: a subdirectory that redirected to an ancestor gave wrong rows](bugs/data/data4-8-redirect-to-ancestor.md)
- [data4-9: an escaped partition value stayed escaped over HTTP](bugs/data/data4-9-http-partition-value-stays-escaped.md)
- [data4-10: a file was refused or summed again when its listing gained or lost a link](bugs/data/data4-10-second-link-renames-the-first.md)
- [data4-11: a table that had moved to an ancestor directory was refused](bugs/data/data4-11-table-moved-to-an-ancestor.md)
- [data4-15: a listing that redirects to a URL with a query can fail or be read twice](bugs/data/data4-15-redirect-with-a-query.md)
- [data4-16: a job of 0.2.0 on an escaped partition over HTTP could not resume](bugs/data/data4-16-resume-on-an-escaped-partition.md)
- [E2: a truncated PUT empties the pointer or a committed blob](bugs/data/e2-truncated-put-empties-object.md)
- [E4: concurrent appends lose rows if the commit's condition is dropped](bugs/data/e4-dropped-commit-condition.md)
- [E5: a prune of `sales[1]` deletes the blobs of `sales1`](bugs/data/e5-prune-expands-wildcards.md)
- [F4: a promotion and its cancellation were averaged](bugs/data/f4-revised-covariate-is-averaged.md)
- [F8: a table that omitted its zero days was forecast at 17 a day for a mean of 1](bugs/data/f8-omitted-zeros-inflate-forecasts.md)
- [final-1: a `ds=` directory replaced the `timestamp` column of its files](bugs/data/final-1-date-partition-hides-timestamp-column.md)
- [final-2: the next day's append to a sum dataset of 0.1.0 was refused east of UTC](bugs/data/final-2-format-1-append-ignores-utc-offset.md)
- [final-5: what 0.1.0 summed was doubled after an append by 0.2.0](bugs/data/final-5-history-of-format-1-is-summed-again.md)
- [final-6: a late row ended the protection of the last period of format 1](bugs/data/final-6-late-row-ends-protection-of-last-period.md)
- [final-7: a restated `10.01.2025` overwrote 10 January in a dataset of an earlier release](bugs/data/final-7-restated-dotted-date-overwrites-january.md)
- [G5: an override that equals the default was ignored](bugs/data/g5-override-to-default-is-ignored.md)
- [G15: `predict` read the training table's `1.200` as 1.2](bugs/data/g15-predict-ignores-decimal-mark.md)
- [G16: the nearest business day was not continued](bugs/data/g16-nearest-business-day.md)
- [L2: a store's fault was reported as bad input](bugs/data/l2-store-fault-is-bad-input.md)
- [last-3: an HTTP listing with a sort link or a link to itself could not be read](bugs/data/last-3-http-sort-links.md)
- [recheck-ops-1: a record of 0.2.0 refused a new file for its base name](bugs/data/recheck-ops-1-earlier-base-name-refuses-new-file.md)
- [recheck-ops-2: two later versions of a file were both added](bugs/data/recheck-ops-2-two-grown-versions-are-both-added.md)
- [recheck-ops-3: a renamed file that grew at its end was summed again](bugs/data/recheck-ops-3-renamed-grown-file-is-summed-again.md)
- [recheck-ops-4: `--identical-files skip` doubled files of 0.2.0](bugs/data/recheck-ops-4-skip-doubles-files-of-earlier-release.md)
- [recheck-ops-5: an export in other part files was summed again](bugs/data/recheck-ops-5-repartitioned-export-is-summed-again.md)
- [recheck-ops-12: repartitioned shipments with times of day were summed again](bugs/data/recheck-ops-12-repartitioned-shipments-are-summed-again.md)
- [recheck-ops-13: the last month that 0.1.0 summed was added again](bugs/data/recheck-ops-13-format-1-month-is-summed-again.md)
- [1.1 to 1.3: appends to sums compared instants, but cells follow the clock](bugs/data/rows-1-overlap-compares-instants.md)
- [3.2: `prepare` did not say whether its table caused an error](bugs/data/rows-10-errors-are-not-attributed.md)
- [8.2: one row made the last day of a period complete](bugs/data/rows-11-partial-last-day.md)
- [1.12: rows without a UTC offset were stored an hour off](bugs/data/rows-12-times-without-offsets-among-instants.md)
- [A categorical column of times lost its time zone](bugs/data/rows-13-categorical-times-lose-their-zone.md)
- [Later rows of a zone without weekend rows replaced a weekly sum](bugs/data/rows-14-later-rows-replace-stored-sum.md)
- [The check of trailing dates missed two cases and refused a valid month](bugs/data/rows-15-trailing-dates-errors.md)
- [Midnights of a covariate table moved to the previous date](bugs/data/rows-16-midnights-move-to-another-date.md)
- [New checks refused valid inputs of release 0.4.0](bugs/data/rows-17-valid-inputs-are-refused.md)
- [3.10: a backtest's cutoff lost its UTC offset](bugs/data/rows-2-cutoff-drops-utc-offset.md)
- [1.4: `data.overlap` was accepted and ignored without sums](bugs/data/rows-3-overlap-is-ignored-without-sums.md)
- [1.9: one row dated ten days ahead made every forecast 0](bugs/data/rows-4-future-row-zeroes-forecasts.md)
- [1.11: a remembered `replace_periods` zeroed 19 of 20 series](bugs/data/rows-5-remembered-rule-clears-other-series.md)
- [1.6: `--commit` published the rows of another table](bugs/data/rows-6-commit-publishes-another-table.md)
- [1.7, 1.8, 1.10: any status below 400 confirmed a request](bugs/data/rows-7-responses-are-not-validated.md)
- [1.5: behind a cache, an append erased the one before it](bugs/data/rows-8-etag-of-another-response.md)
- [1.13: `--commit` over HTTP published its state and exited 1](bugs/data/rows-9-staged-commit-over-http.md)
- [A day's rows were refused if a series with a plan had no row on Monday](bugs/data/late-first-target-blocks-planned-week.md)
- [One planned row in a growing directory became the mean of its week](bugs/data/planned-row-beside-skipped-files.md)
- [One depot's complete plan blocked a growing directory](bugs/data/complete-plan-blocks-directory.md)
- [The limit of the planned rows counted a day's shipments as series](bugs/data/shipments-count-as-series-in-plan-limit.md)
- [A changed file of a directory dropped the rows that an unchanged one had in its last period](bugs/data/changed-file-drops-rest-of-period.md)
- [A corrected target deleted the plan of the rest of its week](bugs/data/corrected-target-deletes-plan.md)
- [One planned day became the mean of its week](bugs/data/one-planned-day-becomes-weekly-mean.md)
- [Withdrawn planned rows stayed in a week that an export replaced](bugs/data/withdrawn-plan-stays-in-replaced-week.md)
- [A cancelled shipment's covariate stayed in its week's mean](bugs/data/cancelled-shipment-stays-in-mean.md)
- [An append sent three requests for each planned period](bugs/data/planned-periods-multiply-requests.md)
- [Withdrawn planned rows stayed in later weeks, and in the week of an idle series](bugs/data/withdrawn-plan-stays-without-target.md)
- [A listed export gave a day the covariate of its last shipment](bugs/data/listed-export-keeps-the-last-shipment.md)

#### Forecaster

- [An hourly lane's single peak day was forecast again a week later](bugs/forecaster/single-peak-day-is-repeated.md)
- [A21: daily rows of two time zones got an interval of 3 hours](bugs/forecaster/a21-daily-rows-get-hours.md)
- [A22: an incomplete quarter of fortnightly rows counted as whole](bugs/forecaster/a22-incomplete-quarter-is-kept.md)
- [clients2-5: a table of shipments with a future column was forecast at 3 times its demand](bugs/forecaster/clients2-5-absent-covariate-reveals-zero-target.md)
- [clients3-2: a large event revived discontinued lanes](bugs/forecaster/clients3-2-large-event-revives-discontinued-lane.md)
- [clients3-3: hourly lanes without Sunday rows lost their covariates](bugs/forecaster/clients3-3-hourly-closed-weekday-hides-covariate.md)
- [clients3-5: the gate scored the previous model with the new job's effects](bugs/forecaster/clients3-5-gate-scores-previous-model-without-effects.md)
- [clients3-6: one shipment during a closure made the forecast zero](bugs/forecaster/clients3-6-shipment-during-closure-forecasts-zero.md)
- [clients3-7: rows on some days of each month gave a wrong last quarter](bugs/forecaster/clients3-7-staggered-rows-misjudge-last-quarter.md)
- [clients-7: a large factor in the horizon gave a forecast of zero](bugs/forecaster/clients-7-large-covariate-factor-forecasts-zero.md)
- [clients-8: a series of zeros got the other series' offset](bugs/forecaster/clients-8-idle-lane-gets-covariate-offset.md)
- [clients-15: early stopping turned the gate off](bugs/forecaster/clients-15-early-stopping-disables-gate.md)
- [clients-17: a lane that reopened was forecast as zero](bugs/forecaster/clients-17-reopened-lane-is-forecast-as-zero.md)
- [clients-18: series that stay open were forecast near zero in a large table](bugs/forecaster/clients-18-shared-factor-zeroes-open-lanes.md)
- [closure-1: a lane that stayed open through a long closure was forecast far too high](bugs/forecaster/closure-1-open-lane-is-divided-by-closure-factor.md)
- [closure-2: a lane that has shipped only on days flagged as closed gets a wrong level](bugs/forecaster/closure-2-lane-ships-only-on-closed-days.md)
- [D7: ten-day periods, numbered quarters and monthly Periods were misread](bugs/forecaster/d7-period-labels.md)
- [data2-2: an empty covariate on rows with a zero still revealed the target](bugs/forecaster/data2-2-empty-covariate-reveals-explicit-zero.md)
- [data2-3: lanes with absent rows lost their covariates, also in the previous model](bugs/forecaster/data2-3-closed-weekday-hides-covariates.md)
- [data2-5: an absent row counted as an open day of a closed lane](bugs/forecaster/data2-5-absent-row-counts-as-open-day.md)
- [data2-7: an incomplete quarter counted as whole if the series reported on consecutive days](bugs/forecaster/data2-7-staggered-rows-hide-incomplete-quarter.md)
- [effect-1: zeros before a lane's launch lower its factor for a peak season](bugs/forecaster/effect-1-zeros-before-launch-lower-seasonal-factor.md)
- [F1, F2, F3, F6: gaps in a future column gave wrong forecasts](bugs/forecaster/f1-gaps-in-future-columns.md)
- [F5: a lane got its own factor for a covariate that never varied in its history](bugs/forecaster/f5-own-factor-of-a-constant-covariate.md)
- [F7: a forecast ignored a launch or a discontinuation](bugs/forecaster/f7-forecast-ignores-recent-level.md)
- [F9: the gate passes grossly wrong series](bugs/forecaster/f9-gate-averages-over-series.md)
- [forecast4-1: small shipments on earlier closed days hid a closure](bugs/forecaster/forecast4-1-small-shipments-hide-closure.md)
- [forecast4-2: before a peak season, a lane that had grown got last year's level](bugs/forecaster/forecast4-2-peak-season-replaces-context-of-grown-lane.md)
- [forecast4-3: the report of a held night omitted its rejected tables](bugs/forecaster/forecast4-3-held-report-omits-problems.md)
- [forecast4-4: a large table applied a sparse column's factor to unaffected lanes](bugs/forecaster/forecast4-4-sparse-factor-applies-to-unaffected-lanes.md)
- [G2: the gate shipped a model far worse than seasonal naive](bugs/forecaster/g2-gate-ships-worse-model.md)
- [G4: one huge day ruined the forecast](bugs/forecaster/g4-huge-day-ruins-forecast.md)
- [G14: a series of the incomplete last week was forecast as 0](bugs/forecaster/g14-new-series-is-zero.md)
- [G20: a series one horizon behind was not reported](bugs/forecaster/g20-ended-series-is-not-reported.md)
- [gate-1: untrained weights were reported as the previous model](bugs/forecaster/gate-1-unused-warm-start-is-previous-model.md)
- [gate-2: one earlier day in a wrong unit made later outliers count as usual peaks](bugs/forecaster/gate-2-earlier-outlier-raises-the-limit.md)
- [gate-3: another operator's resume relaxed the gate of a waiting `submit`](bugs/forecaster/gate-3-resume-relaxes-the-gate-of-a-wait.md)
- [last-1: two extreme days around a closed weekend are taken for a new level](bugs/forecaster/last-1-two-outliers-are-a-new-level.md)
- [Q7: weight decay erased a covariate on small tables](bugs/forecaster/q7-covariate-erased.md)
- [recheck-ops-7: an incomplete week counted as whole after an upgrade from 0.1.0](bugs/forecaster/recheck-ops-7-incomplete-week-is-kept-after-upgrade.md)
- [A calendar with two-digit years had its day and year swapped](bugs/forecaster/calendar-swaps-day-and-year.md)
- [A cancelled promotion stayed in its week's mean](bugs/forecaster/cancelled-plan-stays-in-mean.md)
- [A covariate table's UTC offset was ignored](bugs/forecaster/covariate-table-ignores-utc-offset.md)
- [The depots 4.1 and 4.10 were added together](bugs/forecaster/decimal-codes-are-merged.md)
- [`predict` refused an empty column that has a default](bugs/forecaster/empty-column-is-refused.md)
- [A promotion that triples all lanes was fitted as offsets](bugs/forecaster/factor-is-fitted-as-offsets.md)
- [The fallback replaced right forecasts of a weekend and of a monthly peak](bugs/forecaster/fallback-ignores-calendar-phase.md)
- [Ids saved as 1001.0 matched no series](bugs/forecaster/float-ids-match-no-series.md)
- [`--group-by` changed the key of a covariate table](bugs/forecaster/group-by-changes-join.md)
- [A half-hourly Monday was forecast as zero](bugs/forecaster/half-hourly-context-is-two-days.md)
- [An hourly forecast ignored a change of level in the last week](bugs/forecaster/hourly-context-detects-no-level-change.md)
- [A large series kept the offsets of small ones](bugs/forecaster/large-series-keeps-shared-offset.md)
- [The mean of a discontinued lane kept its old volume](bugs/forecaster/mean-ignores-level-under-offsets.md)
- [Covariates were averaged before their default applied](bugs/forecaster/mean-precedes-default.md)
- [The mean took too much or too little from the context](bugs/forecaster/mean-takes-wrong-share-of-context.md)
- [One depot's closures applied to all depots](bugs/forecaster/partition-applies-to-all-series.md)
- [A past column zeroed busy lanes](bugs/forecaster/past-column-gets-same-day-effect.md)
- [A lane that ships on holidays got the shared factor](bugs/forecaster/rare-event-is-never-significant.md)
- [A backtest's seasonal naive forecast demand on closed days](bugs/forecaster/seasonal-naive-ignores-closures.md)
- [A sparse series got a factor of 1,000 for the day after a holiday](bugs/forecaster/sparse-series-gets-factor-of-1000.md)
- [A table of only sparse series got a wrong covariate factor](bugs/forecaster/sparse-table-gets-wrong-factor.md)
- [Hourly totals in CSV had one row for each time zone](bugs/forecaster/totals-split-by-utc-offset.md)
- [A column that was constant on the first night never got an effect](bugs/forecaster/warm-start-never-fits-new-effect.md)
- [A lane that ships on Thursdays ignored holidays](bugs/forecaster/weekly-schedule-refutes-holiday.md)
- [A small hourly table forecast volume on an idle weekend](bugs/forecaster/hourly-weekend-is-not-idle.md)
- [A series with a recent change of level got the monthly peak of other series](bugs/forecaster/drop-gets-false-monthly-peak.md)
- [The month after a declared closure got a factor of 1,000](bugs/forecaster/reopening-gets-factor-of-1000.md)
- [A seasonal monthly lane was forecast as 0 for its next season](bugs/forecaster/off-season-is-taken-for-a-stop.md)
- [With `model.quantiles = [0.5, 0.9]`, `mean` was the median](bugs/forecaster/mean-without-a-lower-quantile.md)
- [A monthly history of local midnights in UTC joined a calendar one month late](bugs/forecaster/monthly-utc-midnights-join-late.md)
- [One small shipment in an off-season made the next season 0](bugs/forecaster/off-season-shipment-hides-season.md)
- [A monthly lane that dropped twice, a year apart, was forecast 5 to 10 times too high](bugs/forecaster/second-drop-is-taken-for-a-season.md)
- [Beside a history with shifted dates, a calendar closed the wrong week, or no quarter](bugs/forecaster/shifted-history-joins-wrong-period.md)
- [A new lane's whole first month was replaced by 30 times one shipment](bugs/forecaster/whole-first-month-is-replaced.md)
- [A discontinued monthly lane with a yearly pause was forecast to ship again](bugs/forecaster/yearly-pause-hides-discontinuation.md)

#### Jobs

- [ops3-4: a preempted machine never rejoined after its address was reused](bugs/jobs/ops3-4-preempted-machine-keeps-replaced-key.md)
- [R7: plan said that the 200M job fits into six hours](bugs/jobs/r7-plan-promises-six-hours.md)
- [Z4: `jobs` lists a version whose payload every replica has lost](bugs/jobs/z4-lost-payload-is-listed.md)
- [The ids of over 30,000 deleted jobs blocked `submit` for good](bugs/jobs/deleted-job-ids-block-submissions.md)
- [4.19: `plan` and the memory check omitted activations](bugs/jobs/plan-omits-activations.md)
- [A compacted job lost the inputs of its deferred verdict](bugs/jobs/lead-deferred-verdict-loses-inputs.md)
- [C1: export deleted every other file of its directory](bugs/jobs/c1-export-deletes-other-files.md)
- [C3: jobs showed an older version](bugs/jobs/c3-job-list-goes-back.md)
- [C4: a repeated request took effect twice](bugs/jobs/c4-repeated-write.md)
- [C5: a wait shipped a job that a resume had shortened](bugs/jobs/c5-wait-ships-shortened-job.md)
- [C6: an export to a path with :: overwrote another export](bugs/jobs/c6-double-colon-path.md)
- [C7: a refused resume destroyed the earlier results](bugs/jobs/c7-refused-resume-destroys-results.md)
- [C8: export hung on one frozen coordinator](bugs/jobs/c8-export-hangs-on-frozen-coordinator.md)
- [C11: deleting the latest job hid the earlier ones](bugs/jobs/c11-deletion-hides-earlier-jobs.md)
- [C12: a resume that raced a deletion ran the deleted job](bugs/jobs/c12-resume-runs-deleted-job.md)
- [C13: a wait never returned once its job was deleted](bugs/jobs/c13-wait-hangs-after-deletion.md)
- [C16: an export was written after the deadline](bugs/jobs/c16-late-export.md)
- [C17: a job that ended during a recovery got no verdict](bugs/jobs/c17-verdict-missing.md)
- [C18: a waiting client missed a leader at a new address](bugs/jobs/c18-wait-misses-moved-leader.md)
- [C19: submit reported an outage while the leader loaded the job](bugs/jobs/c19-submit-times-out-on-slow-load.md)
- [C20: a run that lost two coordinators had no summary](bugs/jobs/c20-failed-run-has-no-summary.md)
- [C21: a closed standard output made the report contradict the summary](bugs/jobs/c21-closed-output-contradicts-summary.md)
- [clients2-6: four kinds of table lost, merged or doubled rows](bugs/jobs/clients2-6-table-readers-drop-or-merge-rows.md)
- [clients2-8: an interrupted export displaced the other files of its directory for good](bugs/jobs/clients2-8-interrupted-export-displaces-other-files.md)
- [clients2-10: `train` and `prepare` overwrote another program's dataset.json](bugs/jobs/clients2-10-train-overwrites-dataset-json.md)
- [clients-11: a layer that a pass unfreezes was never trained](bugs/jobs/clients-11-unfrozen-layer-is-not-trained.md)
- [core2-2: after a resume failed to load, no worker could join the running job](bugs/jobs/core2-2-failed-resume-blocks-joining.md)
- [core2-4: after enough jobs, no coordinator could start again](bugs/jobs/core2-4-many-jobs-block-restart.md)
- [core4-2: a WAL that was cut right after the schema read as an empty history](bugs/jobs/core4-2-wal-cut-after-schema-reads-as-empty.md)
- [core4-3: a paused worker catches up more slowly, as a cost of the fix of H11](bugs/jobs/core4-3-paused-worker-catches-up-slowly.md)
- [core-2: an exception on the leader alone failed the job](bugs/jobs/core-2-leader-only-exception-fails-job.md)
- [core-4: two unreachable relays slowed every step](bugs/jobs/core-4-two-unreachable-relays-slow-every-step.md)
- [core-8: wait_for_verdict blocked on a cancelled job](bugs/jobs/core-8-verdict-wait-hangs-for-cancelled-job.md)
- [core-9: a validation made the leader apply a payload twice](bugs/jobs/core-9-validation-applies-payload-twice.md)
- [core-10: `replay` rejected a pruned job if a shorter run of it was kept](bugs/jobs/core-10-replay-rejects-job-after-its-trial-run.md)
- [core-11: a silent relay kept its duty under a low bit budget](bugs/jobs/core-11-silent-relay-is-never-penalized.md)
- [final-3: a recovered replica was called corrupt](bugs/jobs/final-3-recovered-replica-is-called-corrupt.md)
- [final-4: a repeated `submission_id` raised while its job ran](bugs/jobs/final-4-repeated-submission-id-raises.md)
- [G3: a warm start from a run directory lost the gate and the exclusions](bugs/jobs/g3-warm-start-from-run-directory.md)
- [G12: an empty holdout turned a required gate off](bugs/jobs/g12-empty-holdout.md)
- [G13: known events were lost for flat and idle series](bugs/jobs/g13-events-of-flat-series.md)
- [G18: a series with one row was forecast 13% above that row (refuted)](bugs/jobs/g18-one-row-series.md)
- [G19: the gate judged the network, and the export was a blend](bugs/jobs/g19-export-is-not-judged-model.md)
- [L4: a job that was followed at once had no verdict](bugs/jobs/l4-verdict-lost-to-next-job.md)
- [ops2-4: a job that had lost versions was finished, and shipped](bugs/jobs/ops2-4-restored-job-ships-truncated.md)
- [ops2-old: a coordinator of 0.2.0 could lead two upgraded ones](bugs/jobs/ops2-old-coordinator-leads.md)
- [ops3-6: the blocked factory of a job without a snapshot stopped all retention](bugs/jobs/ops3-6-compaction-blocks-retention.md)
- [ops3-6b: a load that blocked on a follower blocked every submission in its term](bugs/jobs/ops3-6b-followers-load-blocks-submissions.md)
- [ops-3: a resumed earlier job lost the versions that it saved afterwards](bugs/jobs/ops-3-resumed-job-loses-new-payloads.md)
- [ops-5: wait omitted an earlier job's problems and every notice](bugs/jobs/ops-5-wait-drops-problems.md)
- [ops-7: retention deleted the inputs of a final model](bugs/jobs/ops-7-stale-export-inputs-lose-model.md)
- [ops-9: wait shipped a job that an operator had stopped](bugs/jobs/ops-9-wait-judges-stale-record.md)
- [R1: a job never started while workers kept joining](bugs/jobs/r1-start-during-churn.md)
- [R2: one stall moved the lease](bugs/jobs/r2-stall-causes-handover.md)
- [R3: the control log grew quadratically with churn](bugs/jobs/r3-control-log-grows.md)
- [R4: coordinators grew by 5 KiB a version](bugs/jobs/r4-coordinators-grow.md)
- [R5: overloaded workers multiplied the coordinators' traffic](bugs/jobs/r5-coordinator-traffic-under-overload.md)
- [R6: late pings discarded whole steps](bugs/jobs/r6-pings-behind-bulk-data.md)
- [recheck-core-1: a resumed train dropped the stored deadline](bugs/jobs/recheck-core-1-train-resume-drops-deadline.md)
- [recheck-core-2: one submission id ran two jobs](bugs/jobs/recheck-core-2-submission-id-is-applied-twice.md)
- [recheck-core-4: a flipped bit in the WAL shortened an offline history](bugs/jobs/recheck-core-4-wal-bit-flip-exports-older-version.md)
- [recheck-core-5: a stopped run hid its last saved version](bugs/jobs/recheck-core-5-run-hides-saved-version.md)
- [recheck-core-8: a resume checked its keys against the defaults](bugs/jobs/recheck-core-8-resume-checks-keys-against-defaults.md)
- [recheck-core-10: export made a private directory readable](bugs/jobs/recheck-core-10-export-resets-directory-mode.md)
- [recheck-core-11: the command that started a run of 0.2.0 no longer resumed it](bugs/jobs/recheck-core-11-upgrade-refuses-same-train-command.md)
- [recheck-ops-9: a restored cluster directory left coordinators' keys valid](bugs/jobs/recheck-ops-9-restored-directory-keeps-keys.md)
- [S7: an exception in a factory ended the worker, and the next `submit` did not count it](bugs/jobs/s7-factory-error-ends-worker.md)
- [S8: `train` failed on conda-forge's Python](bugs/jobs/s8-conda-python-lacks-memfd-create.md)
- [S10: `train` ended without a model on a closed standard error or an ignored SIGINT](bugs/jobs/s10-closed-stderr-or-ignored-sigint-ends-train.md)
- [storage2-1: an export of the latest version raced with pruning](bugs/jobs/storage2-1-export-races-with-pruning.md)
- [storage2-2: a wait shipped a job that another operator's early stopping had shortened](bugs/jobs/storage2-2-resume-adds-early-stopping.md)
- [storage2-3: a silent store delayed the export past the deadline](bugs/jobs/storage2-3-silent-store-delays-export.md)
- [storage2-4: a leader of 0.2.0 kept the lease from two upgraded coordinators](bugs/jobs/storage2-4-old-leader-keeps-lease.md)
- [storage2-5: an earlier job's blocked factory stopped all retention](bugs/jobs/storage2-5-blocked-factory-stops-retention.md)
- [storage2-6: a stopped job that did not load blocked the queue](bugs/jobs/storage2-6-stopped-job-blocks-queue.md)
- [storage2-7: a silent store failed a stopped job's validation permanently](bugs/jobs/storage2-7-silent-store-fails-verdict.md)
- [Two answers of the API raised the wrong exception](bugs/jobs/lead-api-errors-have-wrong-type.md)
- [U1: an upgrade kept the old code](bugs/jobs/u1-pip-keeps-old-code.md)
- [U7: train never exited under a low ulimit](bugs/jobs/u7-train-hangs-under-ulimit.md)
- [U8: three errors did not name their cause](bugs/jobs/u8-useless-errors.md)
- [U9: a container's limits were ignored](bugs/jobs/u9-container-limits.md)
- [verdict-1: an export of a job of 0.2.0 can contradict its stored verdict](bugs/jobs/verdict-1-export-contradicts-old-verdict.md)
- [wal-1: a truncated WAL shortened an offline history](bugs/jobs/wal-1-truncated-wal-shortens-history.md)
- [X3: an attack made simulated steps 1.67 times as long](bugs/jobs/x3-groups-take-turns.md)
- [Z1: a 403 for provenance.json drops a warm start's exclusions](bugs/jobs/z1-denied-provenance-drops-exclusions.md)
- [Z2: a direct submit during a store outage fails the previous job's validation](bugs/jobs/z2-direct-submit-fails-previous-verdict.md)
- [Z3: an error of one leader's machine fails a queued job](bugs/jobs/z3-leader-error-fails-queued-job.md)
- [Z5: a resume's disk check asks for up to two snapshots too much](bugs/jobs/z5-resume-counts-snapshots-twice.md)
- [`jobs --delete` of a cancelled job freed nothing](bugs/jobs/cancelled-job-keeps-its-inputs.md)
- [A compacted job of an earlier release could not resume on a table that is now refused](bugs/jobs/compacted-job-of-earlier-release-cannot-resume.md)
- [An outage before a resume failed the gate after it](bugs/jobs/earlier-outage-fails-the-gate.md)
- [An export that overlapped a deletion got a false verdict](bugs/jobs/export-of-deleted-job-fails-the-gate.md)
- [`export` to an empty mount point exited 1](bugs/jobs/export-to-mount-point-fails.md)
- [A failed job's model passed the gate, and failed it after two later jobs](bugs/jobs/failed-job-loses-its-verdict.md)
- [A `revoke` during a queued job's load made the leader resign](bugs/jobs/revoke-during-a-load-ends-the-term.md)
- [A read returned a job's old state with its new version](bugs/jobs/state-and-version-are-torn.md)
- [A stop during a load or a validation logs a traceback](bugs/jobs/stop-logs-a-traceback.md)
- [`submit` returned `running` for a queued job, and refused a repeated `submission_id`](bugs/jobs/submit-returns-unstored-record.md)
- [An error with a Latin-1 file name ended every worker and every leader's term](bugs/jobs/surrogate-in-error-stops-cluster.md)
- [One `submission_id` started a direct and a queued job](bugs/jobs/direct-and-queued-submission-share-an-id.md)
- [`train` waited for its cluster past the deadline](bugs/jobs/train-waits-past-the-deadline.md)
- [A new leader whose clock was 7 hours fast ended the job at once](bugs/jobs/fast-leader-clock-ends-job.md)
- [A resume of a job that was deleted meanwhile named a missing temporary file](bugs/jobs/resume-of-a-deleted-job-names-a-missing-file.md)
- [With a remote store, the export came after the deadline](bugs/jobs/export-misses-deadline.md)

#### Monitoring

- [3.13: without a majority, the page gave the version of its last view](bugs/monitoring/page-without-majority-shows-old-version.md)
- [3.15, 3.16, 8.9: pages misstated a job's history, and a backtest's page lacked labels](bugs/monitoring/pages-misstate-history.md)
- [Pages and reports named the wrong cause, or none](bugs/monitoring/pages-name-the-wrong-cause.md)
- [S13: the status page did not name a late relay](bugs/monitoring/s13-late-relay-is-not-named.md)
- [M1: slow saves were shown as the optimizer](bugs/monitoring/m1-slow-saves-shown-as-optimizer.md)
- [M2: a slow dataset was shown as fingerprints and audits](bugs/monitoring/m2-slow-dataset-shown-as-audit.md)
- [M3: a slow site looked healthy](bugs/monitoring/m3-slow-site-looks-healthy.md)
- [M4: a report hid a lost quorum](bugs/monitoring/m4-lost-quorum-is-not-reported.md)
- [M5: the report of an ended run said running](bugs/monitoring/m5-ended-run-shown-as-running.md)
- [M6: a worker faster than the median was called slow](bugs/monitoring/m6-fast-worker-called-slow.md)
- [M7: a stall removed the deadline warning](bugs/monitoring/m7-deadline-warning-disappears.md)
- [M8: a hung worker was active, and downtime was a step](bugs/monitoring/m8-hung-worker-shown-as-active.md)
- [M9: no alert fired while all coordinators were down](bugs/monitoring/m9-alerts-are-silent.md)
- [S14: a worker that never finished a shard was shown as active](bugs/monitoring/s14-abandoned-shards-hide-slow-worker.md)

#### Numerics

- [core2-1: the scales after an overflow depended on timing](bugs/numerics/core2-1-overflow-order-changes-digest.md)
- [X6b: a node gained 2 MiB about every 10,000 versions](bugs/numerics/x6b-interned-strings-grow-the-heap.md)

#### Operations

- [Nights refused an unchanged plan after an actual value had differed from it](bugs/operations/night-refuses-unchanged-plan.md)
- [An unreadable first table held back the valid ones](bugs/operations/night-unreadable-first-table-holds-back-others.md)
- [The first night after an upgrade reverts corrections once](bugs/operations/night-upgrade-reverts-corrections.md)
- [With sums, standing corrections were lost after a rename or an upgrade](bugs/operations/night-forgets-renamed-corrections-of-sums.md)
- [A new file of a `--data` directory replaces a row of an unchanged file](bugs/operations/night-new-file-replaces-row-of-skipped-file.md)
- [An older waiting table overwrites a corrected first table](bugs/operations/night-older-table-overwrites-corrected-first-table.md)
- [The weekly file of a small depot is rejected if it comes first](bugs/operations/night-rejects-week-of-small-depot.md)
- [Skipped files no longer show the decimal mark of a new file](bugs/operations/night-skipped-files-hide-decimal-mark.md)
- [With sums, a changed history reverts the corrections of a later `--data`](bugs/operations/night-sums-skip-standing-corrections.md)
- [A valid first table is rejected for the next table of its name](bugs/operations/night-takes-next-day-for-correction.md)
- [data4-4: two late rows refused a whole file](bugs/operations/data4-4-late-rows-refuse-the-night.md)
- [G1: the night published an unchecked model](bugs/operations/g1-night-publishes-unchecked-model.md)
- [G6: the night archived a table that it had not read](bugs/operations/g6-night-archives-unread-table.md)
- [G7: the night published another operator's job](bugs/operations/g7-night-publishes-foreign-job.md)
- [G8: a rerun overwrote the published model](bugs/operations/g8-rerun-overwrites-current.md)
- [G9: the night of `current` was deleted](bugs/operations/g9-night-deletes-current.md)
- [G10: one Saturday row stopped training and `predict`](bugs/operations/g10-first-saturday-stops-nights.md)
- [G11: a withdrawn table ended the night](bugs/operations/g11-withdrawn-table-ends-night.md)
- [G17: a rerun got 24 more hours](bugs/operations/g17-rerun-moves-deadline.md)
- [H14: suspicions about the night and its units](bugs/operations/h14-night-suspicions.md)
- [night-1: a night's retry could undo a stop](bugs/operations/night-1-retry-undoes-a-stop.md)
- [night-2: the cleanup deleted the warm start of its own night](bugs/operations/night-2-cleanup-deletes-warm-start.md)
- [night-3: a night published after its deadline](bugs/operations/night-3-publishes-after-deadline.md)
- [night-4: the summary said `ship` for a model that the night held](bugs/operations/night-4-summary-says-ship-for-held-model.md)
- [ops2-2: a night trained again after an operator had stopped and deleted its job](bugs/operations/ops2-2-night-resubmits-deleted-job.md)
- [ops2-3: after a recovery with `--accept-data-loss`, every run of the interrupted night exited 2](bugs/operations/ops2-3-night-cannot-train-after-restore.md)
- [ops3-2: a night with early stopping published a job that another operator had shortened](bugs/operations/ops3-2-night-publishes-shortened-job.md)
- [ops4-2: a table with a Latin-1 name, or an encrypted zip, blocked every later night](bugs/operations/ops4-2-bad-table-blocks-later-nights.md)
- [ops4-3: after the upgrade's resume, the interrupted night trained a second job](bugs/operations/ops4-3-upgrade-step-makes-night-train-twice.md)
- [ops4-4: a repeated night did not publish its finished job if the resume was refused](bugs/operations/ops4-4-night-drops-finished-job.md)
- [ops-11: a rerun of an earlier night moved `current` back](bugs/operations/ops-11-night-moves-current-back.md)
- [ops-12: a rerun of a night started a second job](bugs/operations/ops-12-night-restarts-instead-of-resuming.md)
- [recheck-ops-8: the night rejected a directory of relative links](bugs/operations/recheck-ops-8-claim-breaks-relative-links.md)
- [security4-1: a repeated night published a job that had other inputs](bugs/operations/security4-1-night-publishes-job-of-other-inputs.md)
- [security4-2: after the upgrade, a night of 0.2.0 published the model of an earlier night](bugs/operations/security4-2-upgraded-night-publishes-earlier-job.md)
- [U2: a running job cost the night](bugs/operations/u2-night-lost-to-running-job.md)
- [A backtest started before a cutoff that follows omitted zeros](bugs/operations/backtest-starts-before-cutoff.md)
- [A second table of one name was archived under a hidden name](bugs/operations/night-archives-hidden-table.md)
- [A bad table that stayed claimed blocked all later ones](bugs/operations/night-bad-table-blocks-later-ones.md)
- [The next delivery replaced a table that waited after an outage](bugs/operations/night-delivery-replaces-waiting-table.md)
- [No night trained or forecast after a new covariate or horizon](bugs/operations/night-fails-after-changed-setting.md)
- [A held night published a forecast from rows in a wrong unit](bugs/operations/night-forecasts-from-wrong-unit.md)
- [`--data` created another dataset beside that of the job file](bugs/operations/night-ignores-dataset-of-job-file.md)
- [A URL's query hid later settings and `--retrain` from the night's digest](bugs/operations/night-ignores-retrain-with-url.md)
- [Links of an earlier `--format` or `--group-by` kept an old forecast](bugs/operations/night-keeps-stale-links.md)
- [The night blamed an operator for its own `stop`](bugs/operations/night-refuses-job-that-it-stopped.md)
- [A valid table was rejected for a fault of the job or the store](bugs/operations/night-rejects-valid-table.md)
- [A night's report omitted a failed forecast and a rejected table](bugs/operations/night-report-omits-failed-stages.md)
- [A rerun exited 3 for a night that had published in time](bugs/operations/night-rerun-after-deadline-exits-3.md)
- [A rerun without `--deadline` published after the deadline](bugs/operations/night-rerun-drops-deadline.md)
- [Every night reverted the corrections of the night before](bugs/operations/night-reverts-corrections.md)
- [An outage at the start ended the night without a retry](bugs/operations/night-skips-retries-in-outage.md)
- [The skipping of unchanged tables skipped too much](bugs/operations/night-skips-too-many-tables.md)
- [A stage outlived a killed night](bugs/operations/night-stage-outlives-sigkill.md)
- [`run_night` checked no option, and `--token` no quoting](bugs/operations/run-night-accepts-invalid-options.md)
- [Adding `data.overlap` discarded or blocked a running night](bugs/operations/upgrade-step-discards-running-night.md)
- [A `--data` URL with status 404 held back `incoming/`](bugs/operations/night-absent-url-holds-back-deliveries.md)
- [A night refused to restore corrections of a week that spans two files](bugs/operations/night-refuses-week-in-two-files.md)
- [With sums, one corrected file of a directory blocked all its later days](bugs/operations/night-corrected-day-blocks-directory.md)
- [A night created its `--dataset` again while the volume was absent](bugs/operations/night-creates-absent-dataset-again.md)
- [A night delivered a file again that `prepare` had just summed](bugs/operations/night-delivers-file-that-prepare-summed.md)
- [A night published without a comparison if the previous model's code failed](bugs/operations/night-publishes-without-comparison.md)
- [A refused restoration held back the new files of its directory](bugs/operations/night-refused-restoration-blocks-new-files.md)
- [With sums, a `--data` file that returned to earlier bytes was skipped](bugs/operations/night-skips-reverted-file-of-sums.md)
- [A transient error made a night drop its warm start](bugs/operations/transient-error-drops-warm-start.md)
- [A night skipped a reverted file whose correction was summed from a copy](bugs/operations/night-skips-reverted-file-after-copy.md)
- [A restoration added two successive corrections of one sum](bugs/operations/night-adds-successive-corrections.md)
- [With sums, a night delivered an unchanged plan file again](bugs/operations/night-delivers-unchanged-plan-file.md)
- [With sums, the records of URLs that differ only in their query grew quadratically](bugs/operations/night-records-grow-quadratically.md)
- [After a replacing export, a night restored a plan over actual values, or refused it](bugs/operations/night-restores-plan-over-replacing-export.md)
- [The first night on a dataset that was prepared again reverted a correction](bugs/operations/night-reverts-correction-of-rebuilt-dataset.md)
- [A night skipped the unchanged plan of a week without records](bugs/operations/night-skips-plan-of-unrecorded-week.md)
- [A plan file that returned to its earlier bytes was skipped if a copy had been appended](bugs/operations/night-skips-reverted-plan-file.md)
- [Three upgrade steps discarded or blocked the running night](bugs/operations/night-upgrade-steps-replace-running-job.md)
- [After the documented rollback, every night exited 2](bugs/operations/rollback-omits-night-state.md)
- [With sums, a first night delivered an unchanged URL over a correction](bugs/operations/first-night-delivers-unchanged-url.md)
- [A restoration refused the separately appended corrections of two series](bugs/operations/restoration-refuses-separate-corrections.md)
- [A night's replacing export erased the unchanged plan of each week two weeks later](bugs/operations/replacing-export-erases-unchanged-plan.md)
- [A first target deleted a skipped plan whose rows did not match the stored mean](bugs/operations/skipped-plan-does-not-match-mean.md)
- [An outage of DNS stopped all saves](bugs/operations/dns-outage-stops-saves.md)
- [A name's first address used the whole timeout](bugs/operations/first-address-blocks-connection.md)
- [After a firewall lost its state, links to relays stayed dead for minutes](bugs/operations/lost-firewall-state-disables-relays.md)
- [Two machines with the same credentials kept evicting each other](bugs/operations/copied-credentials-evict-each-other.md)
- [A worker of another release was `active` until a job started](bugs/operations/idle-node-of-another-release.md)
- [The deployment files failed on hosts that differ from the test's](bugs/operations/deployment-files-on-real-hosts.md)

#### Protocol

- [Audits that waited for a worker's memory had no deadline](bugs/protocol/hidden-audits-have-no-deadline.md)
- [An attempt keeps the fleet that it was planned for](bugs/protocol/attempt-keeps-a-departed-fleet.md)
- [A fast minority made the leader recompute every shard of a DIANA job](bugs/protocol/refinements-repeat-the-leaders-recomputation.md)
- [The last liar on a shard was not judged](bugs/protocol/last-liar-is-not-judged.md)
- [H12a: an outage penalizes workers if the leader has cached their batch](bugs/protocol/h12a-outage-penalizes-workers.md)
- [protocol4-2: a wide first message over its budget penalizes honest senders](bugs/protocol/protocol4-2-wide-first-message-penalizes-senders.md)
- [4.9, 4.10: reports and relays exceed their bit budgets](bugs/protocol/attempts-renew-bit-budgets.md)
- [Workers that rejoin a new leader late get their groups drawn again](bugs/protocol/late-rejoin-merges-groups.md)
- [4.11: the relay that reported a liar in an overflowing attempt lost its duty](bugs/protocol/liar-in-overflow-disqualifies-relay.md)
- [A zero gradient is refined eight times](bugs/protocol/zero-gradient-is-refined-eight-times.md)
- [`readmit` lifted only one of a worker's two exclusions](bugs/protocol/readmit-lifts-one-alias.md)
- [A submission's readmissions had no version and no limit](bugs/protocol/submission-readmissions.md)
- [B1: a worker with two keys got every honest worker excluded](bugs/protocol/b1-second-key-excludes-honest-workers.md)
- [B2: two relays got an honest root excluded](bugs/protocol/b2-replacement-frames-root.md)
- [B4: one relay kept a job from ending](bugs/protocol/b4-stale-traces-block-the-end.md)
- [B5: false reports of an outage stalled the job](bugs/protocol/b5-false-outage-reports.md)
- [B6: two relays slowed every step without a penalty](bugs/protocol/b6-penalty-evasion.md)
- [B7: a machine sent five times the reported bits](bugs/protocol/b7-relay-bits-are-not-counted.md)
- [B11: peers' bytes reached C through private bindings](bugs/protocol/b11-private-bindings.md)
- [B12: a connection never updated its key](bugs/protocol/b12-no-rekeying.md)
- [C14: stop and the deadline waited for the load of a job](bugs/protocol/c14-stop-blocked-by-load.md)
- [C15: an error above 1 MiB never failed the job](bugs/protocol/c15-long-error-never-fails-job.md)
- [core2-3: relays served a key that `enroll` had invalidated](bugs/protocol/core2-3-relays-serve-replaced-key.md)
- [core-3: a queued job overflowed the control entry](bugs/protocol/core-3-queue-overflows-control-entry.md)
- [core-5: a queued job whose load blocked could not be cancelled](bugs/protocol/core-5-starting-job-cannot-be-cancelled.md)
- [H1: suspected losses in storage](bugs/protocol/h1-storage-suspicions.md)
- [H4: a version stayed valid after its forgers were excluded](bugs/protocol/h4-forged-version-stays-valid.md)
- [H6: three suspicions about the error bound](bugs/protocol/h6-limits-of-the-bound.md)
- [H7: suspected stalls, and a relay that was not restarted](bugs/protocol/h7-suspected-stalls.md)
- [H9: a relay needed more memory than plan said](bugs/protocol/h9-memory-exceeds-plan.md)
- [H10: suspicions about the clients](bugs/protocol/h10-client-suspicions.md)
- [H12: suspected faults of tables; the digest of converted sums](bugs/protocol/h12-suspected-table-faults.md)
- [K8: any one coordinator could end an honest worker](bugs/protocol/k8-follower-ends-honest-worker.md)
- [K9: a takeover restored a lifted exclusion](bugs/protocol/k9-takeover-restores-exclusion.md)
- [ops2-7: a deposed leader ended a readmitted worker](bugs/protocol/ops2-7-deposed-leader-ends-readmitted-worker.md)
- [ops-8: a restore started cancelled and finished jobs again](bugs/protocol/ops-8-restore-restarts-ended-jobs.md)
- [protocol4-1: on three hosts, a group shrank to one team that two stragglers stalled](bugs/protocol/protocol4-1-group-shrinks-to-one-team.md)
- [protocol-2: a verdict on an unsaved attempt invalidated a right version](bugs/protocol/protocol-2-verdict-invalidates-another-attempt.md)
- [protocol-3: a first attempt tried every worker for a message that fitted in no budget](bugs/protocol/protocol-3-spent-budgets-stall-first-attempt.md)
- [protocol-4: a failover lost the verdict that a saved version is wrong](bugs/protocol/protocol-4-failover-loses-invalid-version.md)
- [protocol-5: a stop or a deadline hid a failure for hidden state](bugs/protocol/protocol-5-stop-hides-hidden-state.md)
- [review2-2: a liar was not excluded if its attempt was refused during the trace](bugs/protocol/review2-2-refusal-ends-trace.md)
- [S4: an old join test set the timeouts of a new leader](bugs/protocol/s4-old-join-test-delays-failover.md)
- [S5: a replaced site stayed in the groups of other sites](bugs/protocol/s5-replaced-site-stays-remote.md)
- [stall-1: an attempt waited for workers that had all left](bugs/protocol/stall-1-attempt-waits-for-departed-workers.md)
- [V14: running workers ignored a restored cluster](bugs/protocol/v14-workers-ignore-restored-cluster.md)
- [W1: saved gradients exceeded their bound](bugs/protocol/w1-gradient-exceeds-bound.md)
- [W2: an accepted job could not send its messages](bugs/protocol/w2-padding-exceeds-budget.md)
- [W3: two hung workers stalled a small group](bugs/protocol/w3-stall-beside-probation.md)
- [W4: each attempt at a version had a new bit budget](bugs/protocol/w4-attempts-renew-budget.md)
- [W5: two slow workers of twelve delayed every step](bugs/protocol/w5-slow-signers.md)
- [W6: the join test failed a valid job](bugs/protocol/w6-join-test-overflow.md)
- [4.8: a busy leader never judged a dispute](bugs/protocol/busy-leader-never-judges-dispute.md)
- [Empty replies exceed a relay's budget](bugs/protocol/empty-replies-exceed-relay-budget.md)
- [4.7: a late attestation restored an exclusion that `readmit` had lifted](bugs/protocol/late-attestation-restores-lifted-exclusion.md)
- [4.8: a parity accusation that arrived after its attempt was dropped](bugs/protocol/late-parity-accusation-is-dropped.md)
- [A new leader's offer removed a relay's budget](bugs/protocol/new-leader-renews-relay-budget.md)
- [4.6: a relay kept the messages of every job](bugs/protocol/relay-keeps-messages-of-every-job.md)
- [7.2: probation for a wrong checksum kept a colluder from its exclusion](bugs/protocol/wrong-checksum-delays-exclusion.md)
- [A relay whose trace was late stayed disqualified although the liar was excluded](bugs/protocol/exclusion-precedes-late-trace.md)
- [8.4: two liars in every group forged a version once groups were merged, refilled or drawn again](bugs/protocol/regrouping-unites-liars.md)
- [One crashed worker stalled a job for 10 s at each reduction of its rate](bugs/protocol/rate-reduction-waits-for-departed-workers.md)
- [A resume renewed the bit budgets of the unsaved versions](bugs/protocol/resume-renews-bit-budgets.md)
- [A late owner kept its slice if the leader supplied a lane](bugs/protocol/late-owner-needs-every-cut.md)

#### PyTorch

- [Changed validation files passed a resume](bugs/pytorch/changed-validation-files-pass-resume.md)
- [A model that divides by its padded length was refused](bugs/pytorch/padded-length-is-taken-for-loss-weight.md)
- [recheck-torch-9: huge days in the holdout let any model pass](bugs/pytorch/recheck-torch-9-huge-day-in-holdout-disables-gate.md)
- [A hook could change a weight through another library's function](bugs/pytorch/lightning-hook-changes-weights-in-another-library.md)
- [A rewritten Parquet file with an equal footer went unnoticed](bugs/pytorch/rewritten-parquet-file-passes-resume.md)
- [clients4-8: one slow validation batch makes the leader resign](bugs/pytorch/clients4-8-slow-validation-deposes-leader.md)
- [clients2-1: predict used the untrained parameters of the loss module](bugs/pytorch/clients2-1-predict-ignores-trained-loss-module.md)
- [clients2-4: predict did not run a PyTorch export as training does](bugs/pytorch/clients2-4-predict-fails-for-model-that-returns-loss.md)
- [clients2-9: a job trained on a cache file that an earlier job had left on the nodes](bugs/pytorch/clients2-9-job-reads-file-of-earlier-job.md)
- [clients2-11: with loss=None, the gate scored a forecast that had seen its targets](bugs/pytorch/clients2-11-gate-gives-targets-to-model.md)
- [clients4-1: a class-weighted loss of each sample got the dataset's divisor](bugs/pytorch/clients4-1-per-sample-weighted-loss.md)
- [clients4-2: with class weights, a shard's padding changed its divisor](bugs/pytorch/clients4-2-padding-misweighs-shards.md)
- [clients4-3: the nodes trained without a file that the factory had read](bugs/pytorch/clients4-3-unshipped-file-changes-samples.md)
- [clients4-6: a weighted loss of pseudo-labels kept the untrained model's divisor](bugs/pytorch/clients4-6-pseudo-labels-keep-initial-divisor.md)
- [clients4-7: a resume accepted changed weights that the loss holds](bugs/pytorch/clients4-7-resume-accepts-changed-loss-weights.md)
- [clients-1: a validation loader got the training loader's collate function](bugs/pytorch/clients-1-validation-gets-training-collate.md)
- [clients-5: state that is set once kept the noise of compression](bugs/pytorch/clients-5-first-pass-state-keeps-noise.md)
- [clients-6: Client.export built the model with the caller's hash seed](bugs/pytorch/clients-6-export-ignores-hash-seed.md)
- [clients-9: Client.export reseeded the caller's generators](bugs/pytorch/clients-9-export-reseeds-caller.md)
- [clients-10: the nodes of LocalCluster had a random hash seed](bugs/pytorch/clients-10-local-cluster-hash-seed.md)
- [clients-12: a rule that applies only first or only later was averaged](bugs/pytorch/clients-12-conditional-state-rules.md)
- [clients-13: a cache for evaluation went stale, and the job stopped early](bugs/pytorch/clients-13-stale-evaluation-cache.md)
- [clients-14: a pruning mask in a float buffer was carried with noise](bugs/pytorch/clients-14-float-mask-has-noise.md)
- [clients-16: an export of an earlier job replaced the running job's modules](bugs/pytorch/clients-16-export-replaces-modules.md)
- [core4-1: a PyTorch job whose shard takes over 30 s could not be loaded](bugs/pytorch/core4-1-slow-first-shard-never-loads.md)
- [gate-1: the gate scored a previous PyTorch model with the default context length](bugs/pytorch/gate-1-previous-pytorch-model-gets-default-context.md)
- [L6: sinh and cosh depended on the C library in PyTorch 2.14](bugs/pytorch/l6-sinh-depends-on-c-library.md)
- [last-2: the validation fails for a PyTorch forecaster that needs a target](bugs/pytorch/last-2-level-check-has-no-targets.md)
- [ops-1: a queued job kept all coordinators in a crash loop](bugs/pytorch/ops-1-queued-job-crash-loop.md)
- [ops-14: stored LSTM and GRU jobs neither resumed nor replayed](bugs/pytorch/ops-14-stored-lstm-jobs-differ.md)
- [Q1: unscaled inputs trained a worse model](bugs/pytorch/q1-unscaled-inputs.md)
- [Q2: the tower with the smaller loss was not learned](bugs/pytorch/q2-two-towers.md)
- [Q3: unused embedding rows moved](bugs/pytorch/q3-unused-rows-move.md)
- [Q4: running statistics with a slow momentum were half trained](bugs/pytorch/q4-slow-momentum.md)
- [Q5: the export of a model with spectral_norm was not the trained one](bugs/pytorch/q5-spectral-norm.md)
- [Q6: a loss module's parameter was neither trained nor exported](bugs/pytorch/q6-learnable-loss.md)
- [Q9: a layer that initializes itself from a batch did so in every pass](bugs/pytorch/q9-initialization-from-first-batch.md)
- [recheck-ops-11: one Saturday row stopped the warm start of a PyTorch forecaster](bugs/pytorch/recheck-ops-11-first-saturday-stops-pytorch-warm-start.md)
- [recheck-torch-1: a PyTorch forecaster had no check of its level](bugs/pytorch/recheck-torch-1-pytorch-gate-has-no-level-check.md)
- [recheck-torch-2: a periodic change of requires_grad was silently undone](bugs/pytorch/recheck-torch-2-periodic-unfreeze-is-reverted.md)
- [recheck-torch-3: a warm start with a periodic buffer update failed](bugs/pytorch/recheck-torch-3-warm-start-misses-periodic-state.md)
- [recheck-torch-4: a new level across a weekend was erased](bugs/pytorch/recheck-torch-4-new-level-across-weekend-is-erased.md)
- [recheck-torch-5: the gate rejected the forecast of a known promotion](bugs/pytorch/recheck-torch-5-level-check-rejects-known-promotion.md)
- [recheck-torch-6: label smoothing with class weights was normalized for each shard](bugs/pytorch/recheck-torch-6-label-smoothing-is-normalized-per-shard.md)
- [recheck-torch-7: a resume accepted changed tensors of a split dataset](bugs/pytorch/recheck-torch-7-resume-accepts-changed-split-dataset.md)
- [recheck-torch-8: a warm start ignored random non-persistent buffers](bugs/pytorch/recheck-torch-8-warm-start-drops-random-buffers.md)
- [recheck-torch-10: a random mask was saved as the shards' rounded mean](bugs/pytorch/recheck-torch-10-random-mask-is-rounded-mean.md)
- [S12: `submit` waited for good if one read of a PyTorch dataset blocked](bugs/pytorch/s12-blocked-read-hangs-submit.md)
- [scan1: a pause of a submission cancelled its dataset scan](bugs/pytorch/scan1-pause-cancels-dataset-scan.md)
- [torch2-1: a pooled mixup loss got the targets of other shards](bugs/pytorch/torch2-1-pooled-loss-mispairs-mixup-targets.md)
- [torch2-2: two calls of one weighted loss shared a divisor](bugs/pytorch/torch2-2-shared-class-weights-misweigh-heads.md)
- [torch2-3: the trial gave no pool to two losses that need one](bugs/pytorch/torch2-3-trial-misses-pooled-loss.md)
- [torch2-4: one kill of the leader's model process failed the job](bugs/pytorch/torch2-4-replaced-model-process-fails-job.md)
- [torch2-5: a dataset read that blocked on the leader stalled the job](bugs/pytorch/torch2-5-blocked-read-on-leader-stalls-job.md)
- [torch2-6: mixup that starts after a warm-up was still pooled](bugs/pytorch/torch2-6-late-mixup-is-still-pooled.md)
- [torch3-2: a warm start refused a loss module with a new shape](bugs/pytorch/torch3-2-warm-start-refuses-resized-loss.md)
- [torch3-3: a paused process blocked every model load on its host](bugs/pytorch/torch3-3-paused-process-holds-copy-lock.md)
- [torch4-1: a weighted mean times its target count overweighed a rare group](bugs/pytorch/torch4-1-count-weighted-selection-overweighs-rare-group.md)
- [torch4-2: a weighted loss of a curriculum kept the divisor of step 1](bugs/pytorch/torch4-2-curriculum-keeps-first-steps-divisor.md)
- [torch4-3: a trial pass of two samples hung the submission](bugs/pytorch/torch4-3-two-sample-trial-hangs-submission.md)
- [torch4-4: a resume was refused because of a CPU count in a module's settings](bugs/pytorch/torch4-4-resume-refused-for-unused-setting.md)
- [torch4-5: hard-example mining with class weights keeps the untrained model's divisor](bugs/pytorch/torch4-5-hard-example-mining-keeps-initial-divisor.md)
- [torch-1: a paused task process on the leader stalled the job](bugs/pytorch/torch-1-paused-task-process-stalls-job.md)
- [U5: a factory that enumerates a set failed replay and resume](bugs/pytorch/u5-hash-seed.md)
- [U10: plan priced a PatchTST as the built-in model](bugs/pytorch/u10-plan-misprices-pytorch.md)
- [X6a: a parameter whose grad is None got a zero gradient](bugs/pytorch/x6a-unused-parameter-gets-zero-gradient.md)
- [Y1: nodes kept the modules and settings of an earlier job](bugs/pytorch/y1-nodes-keep-modules-of-earlier-jobs.md)
- [Y2: a retried read changed a gradient, and honest workers were excluded](bugs/pytorch/y2-store-retry-changes-random-stream.md)
- [Y3: sys.exit in a loss ended coordinators and workers](bugs/pytorch/y3-sys-exit-ends-nodes.md)
- [Y4: one blocked sample disabled the workers for all later jobs](bugs/pytorch/y4-blocked-sample-disables-workers.md)
- [Y5: predict rebuilt random tensors with seed 0](bugs/pytorch/y5-predict-uses-seed-zero.md)
- [Y6: overrides of train and eval ran at the wrong time or never](bugs/pytorch/y6-train-and-eval-overrides.md)
- [Y7: nodes got other arguments than the trial](bugs/pytorch/y7-arguments-change-on-nodes.md)
- [Y8: one validation sample that raised blocked every export](bugs/pytorch/y8-validation-error-blocks-export.md)
- [Y9: parameters that share storage lost updates](bugs/pytorch/y9-shared-storage-loses-updates.md)
- [Y10: batch normalization that the trial skipped kept its initial statistics](bugs/pytorch/y10-trial-misses-batch-normalization.md)
- [Y11: class weights were normalized for each shard](bugs/pytorch/y11-class-weights-per-shard.md)
- [Y12: a resume accepted a changed data file](bugs/pytorch/y12-resume-accepts-changed-data.md)
- [Y13: a warm start from a copied safetensors file gave series the rows of others](bugs/pytorch/y13-copied-file-misaligns-series.md)
- [Y14: predict checked no digest of a PyTorch export](bugs/pytorch/y14-predict-accepts-corrupt-export.md)
- [Y15: batch normalization on windows depended on how the ids sort](bugs/pytorch/y15-batch-normalization-sees-one-range.md)
- [Y16: one absent target failed a job with a percentage loss](bugs/pytorch/y16-mask-loss-nan-gradient.md)
- [Y17: a renamed factory file could not resume, and train missed a relative path](bugs/pytorch/y17-renamed-file-and-relative-path.md)
- [A backtest without a cluster ignored `ReduceLROnPlateau`](bugs/pytorch/backtest-ignores-reduce-on-plateau.md)
- [A damaged installation was imported](bugs/pytorch/damaged-installation-is-imported.md)
- [`from_pretrained` loaded an export with other weights](bugs/pytorch/from-pretrained-loads-other-weights.md)
- [The index's password entered the lock](bugs/pytorch/index-password-in-lock.md)
- [Package installations were never deleted](bugs/pytorch/installations-are-never-deleted.md)
- [The forecasts of some library models differed from the library's](bugs/pytorch/library-forecasts-differ.md)
- [The side effects of `configure_optimizers` were lost](bugs/pytorch/lightning-configure-optimizers-effects-are-lost.md)
- [A forecast passed the targets to `forward`](bugs/pytorch/lightning-forecast-passes-targets.md)
- [The forecasts of a Lightning module skipped its hooks](bugs/pytorch/lightning-forecast-skips-hooks.md)
- [`LightningDataModule.from_datasets` was refused](bugs/pytorch/lightning-from-datasets-is-refused.md)
- [A hook that changed parameters from `itertools.chain` was not refused](bugs/pytorch/lightning-hook-over-chained-parameters.md)
- [Lightning hooks that change the training were ignored](bugs/pytorch/lightning-hooks-are-ignored.md)
- [`trainer.predicting` was False in a forecast](bugs/pytorch/lightning-predicting-is-false.md)
- [A rate that a Lightning module assigned was ignored](bugs/pytorch/lightning-rate-assignment-is-ignored.md)
- [Lightning hooks that only report were refused](bugs/pytorch/lightning-reporting-hooks-are-refused.md)
- [Locked packages replaced gradcode's own imports](bugs/pytorch/locked-packages-replace-own-imports.md)
- [A new file in the directory of a ParquetDataset blocks every export](bugs/pytorch/new-parquet-file-blocks-export.md)
- [A `val_loss` of type `np.float32` became the training loss](bugs/pytorch/numpy-validation-loss-is-replaced.md)
- [A ParquetDataset on S3 keeps expired credentials and an old ETag](bugs/pytorch/parquet-read-keeps-stale-store-state.md)
- [A penalty on the parameters shrinks in a step with few targets](bugs/pytorch/penalty-shrinks-with-low-count.md)
- [A factory could not load a model with rotary embeddings](bugs/pytorch/pretrained-llama-cannot-be-loaded.md)
- [The extras of a requirement were neither checked nor locked](bugs/pytorch/requirement-extras-are-not-checked.md)
- [`model.requirements` failed under the systemd units, and with a project's constraints](bugs/pytorch/requirements-fail-under-systemd-or-constraints.md)
- [A resume past the stored rates freezes the schedule](bugs/pytorch/resume-freezes-the-schedule.md)
- [The splits of a stream have other samples than the stream](bugs/pytorch/stream-splits-change-the-samples.md)
- [uv's `output-file` emptied the lock](bugs/pytorch/uv-output-file-empties-lock.md)
- [A float step counter above 65,536 is no longer a counter](bugs/pytorch/warm-start-loses-float-counter.md)
- [A warm start trained the earlier job's quantiles under the new labels](bugs/pytorch/warm-start-mislabels-quantiles.md)
- [Each failed load of a standby left a model process](bugs/pytorch/failed-load-keeps-model-process.md)
- [An outage of a `ParquetDataset`'s HTTP server failed the job](bugs/pytorch/http-outage-fails-parquet-job.md)
- [An uncalled hook could change an attribute that the step reads indirectly](bugs/pytorch/lightning-hook-changes-indirectly-read-attribute.md)
- [A batch hook that drops absent targets ended all forecasts](bugs/pytorch/lightning-hook-drops-forecast-windows.md)
- [A scheduler that reads `global_step` or `current_epoch` kept its first rate](bugs/pytorch/lightning-scheduler-reads-frozen-step.md)
- [A validation applied the batch hooks twice](bugs/pytorch/lightning-validation-repeats-batch-hooks.md)
- [A scheduler that reads a counter buffer kept its first rate](bugs/pytorch/scheduler-reads-frozen-state.md)
- [A schedule of small factors, or with a `frequency`, was stored wrongly](bugs/pytorch/small-schedule-factors-exceed-tolerance.md)
- [The first training batch after a forecast had `inference_input_size`](bugs/pytorch/training-batch-keeps-inference-length.md)
- [A failed read in the scan of a resume was reported as changed data](bugs/pytorch/failed-scan-read-is-reported-as-change.md)
- [An outage of the package index ended a night without a retry](bugs/pytorch/index-outage-is-bad-input.md)
- [Padding inflated the estimate of a sample's activations](bugs/pytorch/padding-inflates-activation-estimate.md)
- [A shard read a whole stream again at the end of its first epoch](bugs/pytorch/stream-is-read-again-at-its-end.md)
- [`submit --wait` could print a traceback at its exit](bugs/pytorch/exit-restarts-model-process.md)
- [A frozen backbone returns to training mode](bugs/pytorch/frozen-backbone-returns-to-training-mode.md)
- [A gradient hook on a sparse embedding exited 2](bugs/pytorch/hook-of-a-sparse-embedding-is-refused.md)
- [A masked or weighted term that the trial's samples lack is averaged over shards](bugs/pytorch/rare-loss-terms-are-averaged-over-shards.md)
- [A gradient hook clips at the shard count times its limit](bugs/pytorch/gradient-hook-gets-a-scaled-gradient.md)
- [An uncalled Lightning hook that runs a pass is accepted](bugs/pytorch/lightning-hook-runs-a-pass.md)
- [A Lightning warm start loads its weights after the starting hooks](bugs/pytorch/lightning-warm-start-follows-the-starting-hooks.md)
- [A mean is refused if the trial's comparison has no finite gradient](bugs/pytorch/non-finite-comparison-refuses-a-mean.md)
- [A sum of a varying number of terms over one count is refused](bugs/pytorch/varying-number-of-terms-is-refused.md)
- [A `torch.func` transform disabled the checks of loss weights](bugs/pytorch/function-transform-disables-the-loss-checks.md)
- [An uncalled hook that ends a submodule's evaluation mode is accepted](bugs/pytorch/lightning-hook-ends-the-evaluation-mode-of-a-submodule.md)
- [A ranking within each sample is refused if its keys are not sample-major](bugs/pytorch/ranking-of-transposed-keys-is-refused.md)
- [A model with a default metric as its loss was refused](bugs/pytorch/shared-default-metric-is-refused.md)
- [`count_targets` got the batch after the loss had modified it](bugs/pytorch/count-gets-the-modified-batch.md)
- [A stacked LSTM with dropout and a pinball loss was refused](bugs/pytorch/recurrent-dropout-is-refused.md)
- [A rare augmentation in `collate_fn` stopped a job in a checked step](bugs/pytorch/rare-augmentation-stops-the-job.md)

#### Security

- [B3: a revoked worker stopped all saves](bugs/security/b3-revoked-worker-floods.md)
- [B8: one default token gave enough votes to forge a step](bugs/security/b8-default-token-gives-eleven-votes.md)
- [B9: a worker got the dataset's password before its join test](bugs/security/b9-password-before-join-test.md)
- [B10: a store's password was logged](bugs/security/b10-password-in-retry-log.md)
- [C2: train deleted an existing credentials directory](bugs/security/c2-train-deletes-credentials.md)
- [C2b: `init` and `enroll` overwrote another identity's key](bugs/security/c2b-init-overwrites-credentials.md)
- [core4-4: a revoked worker got blobs just after a restore of all disks](bugs/security/core4-4-revoked-worker-served-after-restore.md)
- [core5-1: a revoked worker got every input blob after a recovery with data loss](bugs/security/core5-1-revoked-worker-served-after-data-loss.md)
- [data4-12: a file that a token or an only link's query selects counts as an earlier one](bugs/security/data4-12-token-or-only-link-selects-a-file.md)
- [data4-13: the digest of a query could confirm a guess of a password](bugs/security/data4-13-query-digest-confirms-a-secret.md)
- [data4-14: a redirect dropped the password of a URL that names its default port](bugs/security/data4-14-default-port-drops-the-password.md)
- [K1: a revoked operator started a job](bugs/security/k1-revoked-operator-starts-job.md)
- [K2: a stale follower served a revoked operator](bugs/security/k2-stale-follower-serves-revoked-operator.md)
- [K3: a restored data directory lifted a revocation](bugs/security/k3-data-restore-lifts-revocation.md)
- [K4: a restored authority lifted the revocation of a coordinator](bugs/security/k4-authority-restore-lifts-revocation.md)
- [K5: a host that was barred as `NAME/relay` enrolled again](bugs/security/k5-barred-relay-enrolls-again.md)
- [K7: a URL was taken for a local path, and its password printed](bugs/security/k7-url-as-local-path.md)
- [K10: `revoke operator` stopped all enrollment](bugs/security/k10-revoking-operator-stops-enrollment.md)
- [K11: one failed write barred an address from enrollment](bugs/security/k11-failed-write-bars-address.md)
- [L3: renewed storage credentials were not used](bugs/security/l3-expired-credentials.md)
- [ops2-1: a restored authority forgot the votes of tokens](bugs/security/ops2-1-authority-restore-resets-vote-limits.md)
- [ops2-5: a backup of `authority/` could not replace a lost coordinator](bugs/security/ops2-5-authority-backup-cannot-replace-coordinator.md)
- [ops2-6: a restored authority gave workers a coordinator's old address](bugs/security/ops2-6-restored-authority-reverts-address.md)
- [ops3-1: over 1 MiB of enrolled names ended every leader's term](bugs/security/ops3-1-enrolled-names-overflow-key-entry.md)
- [ops3-3: a refused enrollment invalidated the valid key](bugs/security/ops3-3-refused-enrollment-invalidates-key.md)
- [ops3-5: `revoke` with a restored authority did not reach a leader that had moved](bugs/security/ops3-5-revoke-misses-moved-leader.md)
- [ops4-1: an enrollment in progress undid the withdrawal of its token](bugs/security/ops4-1-enrollment-restores-withdrawn-token.md)
- [ops4-5: after a restore of the authority, a revoked fixed machine enrolled with a token](bugs/security/ops4-5-restored-authority-admits-revoked-address.md)
- [ops-4: a revoked operator's queued job ran](bugs/security/ops-4-revoked-operator-queued-job-runs.md)
- [ops-6: a restored authority issued keys that the cluster refused](bugs/security/ops-6-restored-authority-issues-dead-keys.md)
- [ops-10: the upgrade reset the limit of tokens without `--network`](bugs/security/ops-10-upgrade-resets-token-limit.md)
- [recheck-core-9: a resumed train rewrote another cluster's credentials](bugs/security/recheck-core-9-resume-changes-foreign-credentials.md)
- [recheck-ops-6: after `revoke operator`, a recovery locked every operator out](bugs/security/recheck-ops-6-revoked-operator-locks-recovery.md)
- [recheck-ops-10: a failed `enroll` ended the running worker](bugs/security/recheck-ops-10-failed-enroll-ends-worker.md)
- [security2-1: a restored authority did not reach a leader that had moved](bugs/security/security2-1-restored-authority-misses-moved-leader.md)
- [security2-2: a replacement revoked an earlier certificate](bugs/security/security2-2-replacement-revokes-stale-certificate.md)
- [security2-3: a resume built on a result that the leader could not repeat](bugs/security/security2-3-irreproducible-version-stays-valid.md)
- [security2-4: a restored authority lacked the names of the last `enroll`](bugs/security/security2-4-restored-authority-lacks-last-fixed-name.md)
- [security2-5: after a restore, all workers of an address stayed idle](bugs/security/security2-5-restored-ranks-idle-honest-workers.md)
- [security2-6: a restore revives a replaced worker key](bugs/security/security2-6-data-restore-revives-replaced-key.md)
- [security2-7: stragglers put a site's only relay on probation](bugs/security/security2-7-stragglers-put-only-relay-on-probation.md)
- [security4-3: a restored authority gave a used-up token of 0.2.0 its `--count` again](bugs/security/security4-3-restore-resets-count-of-old-token.md)
- [X1: a secret in a file that the factory opened was shipped to every worker](bugs/security/x1-opened-files-leak-secrets.md)
- [`status`, `jobs` and `submit` did not merge the authority's records](bugs/security/commands-do-not-merge-revocations.md)
- [`enroll A B` that refused B left the old key of A valid](bugs/security/failed-enroll-leaves-old-key-valid.md)
- [A restored authority forgot the role, the site and the token of a name](bugs/security/restored-authority-forgets-enrollments.md)
- [A restore with `rsync -a` looked like a reboot](bugs/security/rsync-restore-lifts-revocation.md)
- [5.1: a URL that is a key in `model.arguments` was not masked](bugs/security/url-as-argument-key-is-not-masked.md)
- [`enroll-server` accepted no connection beyond its soft limit on open files](bugs/security/enroll-server-runs-out-of-files.md)
- [`replace-coordinator` as root wrote keys that the services could not read](bugs/security/root-writes-unreadable-key.md)
- [`enroll` accepted a name that was revoked before its first enrollment](bugs/security/enroll-accepts-revoked-name.md)
- [`revoke` revoked nothing if the authority's disk was full](bugs/security/revoke-fails-on-full-disk.md)
- [Each `revoke` of one client verified every stored record again](bugs/security/revoke-verifies-every-record.md)
- [While the leader's credentials volume hung, `revoke` exited 1 after 60 s](bugs/security/revoke-waits-for-hung-credentials.md)
- [A build against OpenSSL 3.5 failed on 3.0](bugs/security/tls-groups-chosen-at-compile-time.md)

#### Storage

- [etcd takes each released step of a withheld reserve](bugs/storage/etcd-takes-released-reserve.md)
- [Beside a withheld reserve, a frozen etcd member is never replaced](bugs/storage/frozen-member-beside-withheld-reserve.md)
- [A full disk blocked the commands that free it](bugs/storage/full-disk-stops-the-cluster.md)
- [A coordinator that rejoined after a power loss ended the leader's term](bugs/storage/rejoin-ends-the-term.md)
- [A backup from before the first term could not be restored](bugs/storage/restore-before-first-term.md)
- [A burst of API reads made every coordinator unavailable](bugs/storage/read-burst-overloads-etcd.md)
- [A coordinator deleted a user's files in its new data directory](bugs/storage/data-directory-deletes-user-files.md)
- [A partial fault of the leader's links stopped all saves](bugs/storage/partial-fault-of-the-leader-stops-saves.md)
- [A starved replica could not complete a majority](bugs/storage/starved-majority.md)
- [C9: a coordinator without a quorum denied a stored blob](bugs/storage/c9-minority-denies-blob.md)
- [C10: one coordinator's disk decided for all three](bugs/storage/c10-one-disk-decides.md)
- [clients-3: replaced best weights blocked an election](bugs/storage/clients-3-pruned-best-weights-block-election.md)
- [control5-1: a replica with a damaged WAL counted as complete after a reboot](bugs/storage/control5-1-damaged-wal-counts-as-complete.md)
- [H2: a stalled reply held a recovery for 900 s](bugs/storage/h2-stalled-download.md)
- [L1: a later job shortened the retention of an earlier one](bugs/storage/l1-later-job-shortens-retention.md)
- [L5: etcd releases that can lose transactions were accepted](bugs/storage/l5-inconsistent-etcd-releases.md)
- [recheck-core-3: after one deletion, no input was deleted any more](bugs/storage/recheck-core-3-deletion-disables-input-retention.md)
- [recheck-core-7: a pruned dataset blocked the compaction of its job](bugs/storage/recheck-core-7-pruned-dataset-blocks-compaction.md)
- [V1: replacing the disks one at a time lost a job's final model](bugs/storage/v1-replacement-loses-final-model.md)
- [V2: deleting a job removed equal payloads of the running job](bugs/storage/v2-deletion-removes-live-payloads.md)
- [V3: two coordinators elected no leader after one had missed a deleted job](bugs/storage/v3-deleted-job-blocks-election.md)
- [V4: bit flips in snapshots were never repaired](bugs/storage/v4-snapshots-are-not-scrubbed.md)
- [V5: one flipped bit shortened an offline history](bugs/storage/v5-corrupt-entry-shortens-history.md)
- [V6: a read-only data directory looked empty](bugs/storage/v6-read-only-directory-looks-empty.md)
- [V7: a stopped run showed a version that was on one disk](bugs/storage/v7-offline-read-shows-unsaved-version.md)
- [V8: a saved model could not be exported without its dataset](bugs/storage/v8-export-needs-dataset.md)
- [V9: a resume reset omitted keys](bugs/storage/v9-resume-resets-omitted-keys.md)
- [V10: one diverged disk halted all three coordinators](bugs/storage/v10-diverged-disk-halts-all.md)
- [V11: another operator's job deleted acknowledged uploads](bugs/storage/v11-retention-deletes-uploads.md)
- [V12: a refused upload got every later job refused](bugs/storage/v12-refused-upload-stays.md)
- [V13: a recovery filled a smaller disk and never ended](bugs/storage/v13-recovery-fills-smaller-disk.md)
- [V15: a pruned job of at most 8 versions never resumed](bugs/storage/v15-short-pruned-job-cannot-resume.md)
- [V16: a replica that had caught up misreported what it kept](bugs/storage/v16-stale-snapshot-fails-replay.md)
- [V17: `replay` reported a false violation after a coordinator had died](bugs/storage/v17-replay-starts-at-dead-replica.md)
- [V19: an earlier job was unreadable after many control entries](bugs/storage/v19-earlier-job-times-out.md)
- [V20: a rebooted coordinator restored a deleted job's inputs](bugs/storage/v20-deleted-inputs-return.md)
- [With both followers paused, the page showed a leader](bugs/storage/page-shows-a-leader-without-a-majority.md)
- [X8: a step of the wall clock failed the history check](bugs/storage/x8-wall-clock-reorders-history.md)
- [With clock skew, retention deleted the inputs of an accepted job](bugs/storage/clock-skew-deletes-uploaded-inputs.md)
- [4.4: each export of an earlier version left a training state in a coordinator](bugs/storage/each-export-leaks-a-training-state.md)
- [`export` waited an hour for a coordinator whose disk hung](bugs/storage/export-waits-for-a-hung-disk.md)
- [A follower that could not load the job filled its disk](bugs/storage/follower-without-the-job-never-prunes.md)
- [A long-lived client ignored the position that another process had stored](bugs/storage/long-lived-client-ignores-stored-position.md)
- [A coordinator with etcd 3.4 never joined peers with 3.5](bugs/storage/older-etcd-never-joins.md)
- [`replay` of a running job reported an intact history as corrupt](bugs/storage/replay-of-running-job-reports-violation.md)
- [A restore of all three volumes rolled saved versions back](bugs/storage/restore-rolls-back-saved-versions.md)
- [The space check counted payloads that nothing would free](bugs/storage/space-check-counts-kept-payloads.md)
- [Each validation stored the whole queue in the log](bugs/storage/validation-stores-the-queue.md)
- [On full disks, the wait for the best weights lost the last validation](bugs/storage/best-weights-wait-for-space.md)
- [`--accept-data-loss` on a replica that could not recover failed a later job](bugs/storage/pending-option-accepts-a-second-loss.md)
- [`train` waited ten minutes on a restored `replicas/`](bugs/storage/train-waits-on-restored-replicas.md)
- [A cancelled write could log a traceback](bugs/storage/cancelled-write-logs-traceback.md)
- [The space check omitted the best weights](bugs/storage/space-check-omits-best-weights.md)
- [`stop` failed if both followers had no free inode](bugs/storage/stop-hangs-without-free-inodes.md)
- [The trial export of a PyTorch job filled the coordinators' disks](bugs/storage/trial-export-fills-the-disk.md)
- [After a restore of a run's `replicas/`, `status` and `export` returned an earlier version](bugs/storage/offline-read-ignores-restored-replicas.md)
- [The manual said that a full replica still votes, also after a reboot](bugs/storage/rebooted-full-replica-does-not-vote.md)

#### Tests

- [CI: an append to a sum dataset raised `OverflowError` with NumPy 2.0.0](bugs/tests/ci-append-overflows-in-oldest-numpy.md)
- [The ranks of a peer could stop at different versions, and then hung](bugs/tests/peer-ranks-stop-at-different-versions.md)
- [A test of a restore's memory raced with an executor's thread](bugs/tests/restore-test-raced-with-a-thread.md)
- [ci-1: a planted bug sometimes broke a second promise](bugs/tests/ci-1-planted-bug-breaks-two-promises.md)
- [ci-3: a follower that joined late got slices that it could not build, and then probation](bugs/tests/ci-3-late-follower-gets-probation.md)
- [ci-4: a report omitted a worker that had died with the leader](bugs/tests/ci-4-report-omits-a-worker-that-died-with-the-leader.md)
- [ci-5: tests depended on a race or on an unreserved port](bugs/tests/ci-5-tests-that-hoped-for-a-race.md)
- [ci-7: a worker was called slow before it could report the store](bugs/tests/ci-7-worker-called-slow-before-its-store-report.md)
- [ci-8: the leader corrected an attempt whose parent was wrong](bugs/tests/ci-8-correction-on-a-wrong-parent.md)
- [ci-9: the retention test waited for the deletion of a running job's input](bugs/tests/ci-9-retention-test-shared-input.md)
- [ci-10: the peers' test expected torchrun to name the killed rank](bugs/tests/ci-10-torchrun-names-another-rank.md)
- [ci-11: a fault test expected a saved version to count a correction](bugs/tests/ci-11-correction-count-lost-with-the-leader.md)
- [ci-12: the fault injector restarted a node of a closed cluster](bugs/tests/ci-12-restart-overlaps-the-end-of-a-run.md)
- [ci-13: a test read a snapshot that the repair had just deleted](bugs/tests/ci-13-test-reads-a-snapshot-that-a-repair-deletes.md)
- [T: tests that were weaker than they looked](bugs/tests/t-weak-tests.md)
- [The covered attack took place only if three colluders won a race](bugs/tests/covered-attack-needed-a-race.md)
- [X2: deleted blobs were reported as lost, or stayed on disk](bugs/tests/x2-retention-test-fails.md)
- [X4: a negative control failed and was changed without an independent check](bugs/tests/x4-negative-control.md)
- [X5: five adversary seeds never ended](bugs/tests/x5-endless-adversary-seeds.md)
- [X7: the test of merged routing's traffic failed on a loaded machine](bugs/tests/x7-merged-traffic-test.md)
- [A test's backup of live credentials raced with the position file](bugs/tests/backup-races-with-position-file.md)
- [7.3: a test enrolled before `enroll-server` listened](bugs/tests/enrollment-precedes-its-server.md)
- [7.1: the test of a silent site failed on a fast machine](bugs/tests/silent-site-test-counts-versions.md)
- [The planted stale read stopped a replica](bugs/tests/planted-stale-read-stops-replica.md)
- [The promise check drew only attacks on grown fleets](bugs/tests/promise-check-draws-only-regrouping-attacks.md)
- [The wraparound test compared its bits with those of another version](bugs/tests/wraparound-test-compares-another-version.md)
