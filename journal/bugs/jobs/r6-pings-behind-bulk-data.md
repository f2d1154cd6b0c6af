# R6: late pings discarded whole steps

**Found by:** a run of 200M parameters on 480 machines.

**How it showed:** The first version took 110 s and three terms, and 6 of 83 versions lost every group's work.

**Cause:** Heartbeats and pings queued behind bulk data, and a lost dispatcher discarded all groups' work.

**Fix:** Large payloads have [their own connections](../../design/bulk-streams.md), and there are no dispatchers. One run
on 477 machines saved its first version after 21 s, in one term, and refused no step
([data-plane.md](../../design/data-plane.md)).

**Test:** `transport/test_connection.py::test_control_frame_passes_payloads_that_fill_the_socket_buffers`.
