# H2: a stalled reply held a recovery for 900 s

- **Found by:** reading; reproduced with a server that stops within a body.
- **How it showed:** the download neither ended nor failed while the peer's status polls did not time out.
- **Cause:** only silence on those polls aborted a request.
- **Fix:** a read that receives no byte for 20 s fails, and the other peer is asked first for 15 minutes.
- **Test:** `test_download_fails_when_the_peer_falls_silent_within_the_body[READ_IDLE_TIMEOUT_S]` in
  `tests/storage/test_peers.py`.
- **Cost:** none measured.
