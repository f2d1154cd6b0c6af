# 4.4: each export of an earlier version left a training state in a coordinator

- **Found by:** an independent test of the numerics.
- **How it showed:** each `export --version N` added 26 to 29 bytes a parameter to a coordinator.
- **Cause:** a restore creates a `Numerics`, whose scale rules and optimizer referred back to it. The optimizer's pools keep
  idle vectors, which only the cyclic collector freed, and nodes rarely run it.
- **Fix:** those parts get a shallow copy of the quantizer, so there is no cycle. After eight exports at 8M parameters, a
  coordinator has at most 10 bytes a parameter more than before; 24 are documented.
- **Test:** `numerics/test_released_memory.py`, with the collector disabled.
- **Cost:** none.
