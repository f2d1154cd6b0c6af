# H9: a relay needed more memory than plan said

**Found by:** comparing `plan` with a run of 1,000 workers.

**The relay:** Confirmed by the run in [stand-in.md](../../design/stand-in.md#1000-workers): 326 MB against 166 MB. The
model had no term for a relay's connections. It now attributes the difference to them, at 0.16 MB a worker.
The test is `planning/test_plan.py::test_memory_of_1000_workers_covers_the_measured_relay_and_leader`.

**The leader:** Refuted by the same run: 687 MB against 2.9 GB.

**Ten liars in ten groups:** Not tried. With ten among 48 workers at 200M parameters, a coordinator peaked at
11.1 GB against 12.5 ([data-plane.md](../../design/data-plane.md)).
