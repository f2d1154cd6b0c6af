# Suspicions about 0.4.0

Readers of 0dd5fb1 suspected these bugs and had no script for them. Independent tests then tried each on real processes.

| Suspicion | Result |
| --- | --- |
| aiohttp 3.10.0 drops a second gzip member; fsspec 2024.6.0 cannot write over HTTP | [Reproduced and fixed](../bugs/data/rows-7-responses-are-not-validated.md) |
| A held night replaces its forecast from rows in a wrong unit | [Reproduced and fixed](../bugs/operations/night-forecasts-from-wrong-unit.md) |
| A power loss during `prepare` | Refuted. `strace` shows the blobs, their directory, the manifest and the pointer synced in that order. 12 shutdowns of ext4 and 4 kills each left the old or the new state; none hit the commit itself. |
| A power loss or a kill during an installation of packages | [Reproduced with emptied files, and fixed](../bugs/pytorch/damaged-installation-is-imported.md) |
| An upgrade cannot be rolled back, and the manual does not say so | Reproduced. No release can change what an earlier one reads, so [the manual](../../docs/deployment.md) now has the rollback from backups. |
| A fallback etcd 3.4 among peers with 3.5 | [Reproduced and fixed](../bugs/storage/older-etcd-never-joins.md) |
| A partial rejoin merges the stored groups | [Reproduced and fixed](../bugs/protocol/late-rejoin-merges-groups.md) |
| A relay stays disqualified after a late trace | [Reproduced in simulation, and fixed](../bugs/protocol/exclusion-precedes-late-trace.md). 40 trials on real processes missed the race. |
| A `revoke` during a queued job's load ends the term | [Reproduced and fixed](../bugs/jobs/revoke-during-a-load-ends-the-term.md) |
| `list_jobs` takes 8 to 19 s with 247 queued jobs | Not reproduced: 1.3 s with 240, and 0.18 s with 135 |
| 20,000 calls of `revoke` do not end | [Reproduced and fixed](../bugs/security/revoke-verifies-every-record.md) |
| With 8.4M series the first version takes 180 s | Not reproduced. On a loaded machine, `submit` took 72 s and the first version 3.6 s with 8.3M series, and 15 s and 1.0 s with 8.5M (one run each, without covariates). |
| The scrubber reads a whole snapshot into memory | It does: 3.3 GB at 272M parameters. After a restart the peaks stayed within `plan`, with 8.8 of 10.1 GB for a leader and 8.0 of 8.8 GB for a follower (two runs). The daily pass during training is unmeasured; by addition it reaches the documented margin of 20%. |
| A joining worker's quota outlasts the retained updates | **Unsettled.** At 450M parameters without relays and with steps of 7 s, a worker joined in 45 s, and again in 46 s. By calculation, one whose quota is empty never joins above 50M parameters per second of a step. Two attempts with a kill in mid-download were spoiled by load. |
| A zero gradient is refined eight times | [Reproduced and fixed](../bugs/protocol/zero-gradient-is-refined-eight-times.md). The repeated overflows did not show. |
| `--token` with an unclosed quote | [Reproduced and fixed](../bugs/operations/run-night-accepts-invalid-options.md) |
| A table that a rerun rejects is missing from the report | [Reproduced and fixed](../bugs/operations/night-report-omits-failed-stages.md) |
| Hourly totals over two zones differ by format | [Reproduced and fixed](../bugs/forecaster/totals-split-by-utc-offset.md) |
| A backtest starts before its cutoff | [Reproduced and fixed](../bugs/operations/backtest-starts-before-cutoff.md) |
| `LightningDataModule.from_datasets` is refused | [Reproduced and fixed](../bugs/pytorch/lightning-from-datasets-is-refused.md) |
| Untried: PyTorch nights and warm starts | Several bugs, such as [mislabelled quantiles](../bugs/pytorch/warm-start-mislabels-quantiles.md) |
| Untried: clock skew | [One bug](../bugs/storage/clock-skew-deletes-uploaded-inputs.md). Offsets and steps of up to 250 s changed no digest. |
| Untried: `replace-coordinator` under load, and the workers' block cache | No fault in three independent tests of the first, or in 225 versions with a corrupted cache |
| Untried: real systemd and Kubernetes | Still untried |
