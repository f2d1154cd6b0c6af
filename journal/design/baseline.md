# Baseline

Commit 7d4275b is the first that does the whole main job with
its fault files and `benchmarks/main_job.py`.

It already has the adaptive schedule, the audit, pipelining and relays, because the protocol was
written once for all of them. The static, unaudited configuration that speed targets assume is that
commit with `--set coding.schedule=static --set coding.audits=0`. `one-machine-results.md` compares
with both.
