# After a firewall lost its state, links to relays stayed dead for minutes

- **How it showed:** 75 s after all established flows of eight workers were dropped, they still queued data for relays, and steps ran at a quarter to a half of their rate.
- **Cause:** only links to coordinators have heartbeats. TCP sends no keepalive probe while data is unacknowledged, and retransmits that for 15 minutes.
- **Fix:** every socket of the transport, payload streams included, has a `TCP_USER_TIMEOUT` of 20 s. Heartbeats would not have covered the streams,
  and would cost 77,000 frames a second among 480 workers with 160 relays each. In the same run, no dead link was left after 48 s, and the rate was back.
- **Cost:** Linux applies that timeout to a closed receive window too, so a peer that is paused for 20 s with data waiting gets a new connection.
- **Test:** `transport/test_network_faults.py -k not_acknowledged`.
