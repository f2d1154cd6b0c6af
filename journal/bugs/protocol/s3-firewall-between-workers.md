# S3: a firewall between the workers blocked the first version (open in part)

- **Found by:** a fault run with 24 workers in network namespaces.
- **How it showed:** no version was saved in 150 s, and `status` said that workers were joining.
- **Cause and fix:** the first timeouts came from a join test that included the download of the inputs
  ([inherited-timings.md](../../design/inherited-timings.md)).
- **Open:** the first steps are slow, and healthy workers get probation. A firewall that appeared during a job cost 27 s.
- **Expected failure:** `protocol/test_endless_steps.py::test_a_firewall_from_the_start_puts_no_worker_on_probation`.
