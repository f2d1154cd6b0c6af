# S3: a firewall between the workers blocked the first version (open in part)

- **Found by:** a fault run with 24 workers in network namespaces.
- **How it showed:** no version was saved in 150 s, and `status` said that workers were joining.
- **Cause and fix:** the first timeouts came from a join test that included the download of the inputs
  ([inherited-timings.md](../../design/inherited-timings.md)).
- **Probation of healthy workers:** in a lane of one or two bundles, relays that lack everything look like senders that
  withhold, and the senders were penalized first. That penalty now waits for the sum, and applies only if some slice has kept its
  relay. The tests are `protocol/test_endless_steps.py -k "firewall or every_sender"`.
- **Open:** the first steps are slow. A firewall that appeared during a job cost 27 s. Each relay must time out before it loses its duty; simulated, four steps take 6 to 9 times
  as long. The expected failure is `protocol/test_open_limits.py -k firewall`.
