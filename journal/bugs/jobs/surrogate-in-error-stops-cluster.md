# An error with a Latin-1 file name ended every worker and every leader's term

- **Found by:** an independent test of the core.
- **How it showed:** a model raised `ValueError(f"cannot read {name}")` for a name from `os.listdir`. All four workers
  exited with `UnicodeEncodeError`, and the job stayed `running`. In the load of a queued job, 14 leaders resigned in 45 s.
- **Cause:** Python represents the bytes of such a name by surrogates, which msgpack cannot encode. Only the logs escaped them.
- **Fix:** `redact_text`, which every error passes before it is sent or stored, escapes them. So do `truncate_message` for
  a job's last message, the leader's events, and a machine's description, which has environment variables.
- **Test:** `tests/protocol/test_surrogates.py`.
- **Cost:** None.
