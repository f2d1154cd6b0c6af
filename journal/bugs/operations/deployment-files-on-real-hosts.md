# The deployment files failed on hosts that differ from the test's

| Fault | Fix | Check |
| --- | --- | --- |
| `XDG_CACHE_HOME=/var/cache` is not writable, so no pretrained model could be downloaded. | It is the unit's `CacheDirectory`. | A job that downloads from a mock hub, on nodes with the units' settings |
| A night was lost if the machine was down at 00:00. | `Persistent=true` | |
| systemd skips a day without 00:00, as 5 September 2027 in Santiago. | None in the file: the manual says to use 01:00 there. A second trigger would run every night twice. | `systemd-analyze calendar` |
| Slurm nodes with a shared `TMPDIR` shared credentials. | The directory has the node's name. | `deploy/test_deploy_files.py` |
| `srun` answers SIGTERM by killing its tasks. | It runs in its own process group, and the script passes the signal on with `scancel`. | Under Slurm 22.05, a substitute worker that needs 1 s to leave did so after `scancel`, and after `--signal=TERM` with `--batch` and `--full`. Before, it was killed by the last two. Without `setsid`, `--full` still killed it. |
| The CronJob had no time zone, and lost a night to an out-of-memory kill. Workers tolerated no taint. IPv6 pods failed their probes. | `timeZone` and `TZ`; three retries of status 137 alone; a toleration; the status page listens on the pod's IP version. | The strict schemas of Kubernetes 1.37 only |
| `gradcode wait` as PID 1 ignored SIGTERM. | `tini` starts every container. | hadolint only |
