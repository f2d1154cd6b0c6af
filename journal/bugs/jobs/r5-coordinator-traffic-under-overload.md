# R5: overloaded workers multiplied the coordinators' traffic

**Found by:** an independent test of recovery and churn.

**How it showed:** With 480 workers on one machine, coordinators received 4, 15 and 24 bytes a parameter and
step.

**Cause:** Retries of late relays sent the workers' messages to the leader.

**Fix:** The new hedges reroute single slices ([data-plane.md](../../design/data-plane.md)). 48 workers on 3 cores give 2.6
to 2.9 bytes ([control-log.md](../../design/control-log.md)); 480 processes have not run again. A simulated step whose
workers stall for seconds can still take 16.

**Test:**
`protocol/test_fleet_faults.py::test_workers_that_share_few_cores_send_the_coordinators_no_more_bytes`.
