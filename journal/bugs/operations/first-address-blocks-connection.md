# A name's first address used the whole timeout

- **How it showed:** the coordinators had IPv6 and IPv4 addresses, and a worker's firewall dropped IPv6. The worker never joined, although `status` worked there.
- **Cause:** `connect_socket` tried the addresses in turn, under one timeout.
- **Fix:** the next address starts after 0.25 s (RFC 8305), through `aiohappyeyeballs`, which aiohttp already uses for the same purpose.
- **Test:** `transport/test_network_faults.py -k drops_packets`.
