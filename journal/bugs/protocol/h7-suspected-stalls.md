# H7: suspected stalls, and a relay that was not restarted

**Found by:** reading the code.

**A hosted relay that exits is not restarted:** Reproduced and fixed. The worker forked it once, so each exit
cost the fleet a relay until the worker restarted. A worker has threads and cannot fork again safely, so a
single-threaded process between the two restarts the relay, after 5 s to 10 minutes. That costs one idle
process a worker. The test is
`cluster/test_hosted_relays.py::test_killed_hosted_relay_is_restarted_and_ends_with_its_worker`.

**Receipts with unknown round ids, a late receipt's `KeyError`, and `is_syncing`:** That code no longer exists
([data-plane.md](../../design/data-plane.md)); none was tried on 17e14fc. A relay's frames now have [a quota](../../design/quotas.md),
and `protocol/test_hostile_input.py` mutates them.
