# 4.6: a relay kept the messages of every job

- **Found by:** an independent test of the numerics.
- **How it showed:** a relay grew from 119 to 517 MB in ten jobs.
- **Cause:** `RelayCore.forwarded_slices` held bound methods of its core, so a replaced core and its last parts waited for
  the cyclic collector.
- **Fix:** the callbacks refer to the core weakly.
- **Test:** `numerics/test_released_memory.py::test_replaced_relay_core_is_freed`.
- **Cost:** none.
