# S13: the status page does not name a late relay (open)

- **Found by:** a fault run in network namespaces, with steps of about 1.1 s.
- **How it shows:** one of four relays is 25 ms late, and the job loses a third of its speed. The page names a
  healthy coordinator, and says that no fault was recorded.
- **Cause:** a relay is named only once it has lost its duty.
- **Test:** none.
