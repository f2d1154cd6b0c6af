# K6: one token's holder got a forged version saved (open in part)

**Found by.** Independent test of the documented limits.

**How it showed.** With `--per-address 9` and `coding.max_colluders = 4`, one address signed a whole
shard. So did one address with `--trusted-network`, and 14 addresses with a default token.

**Cause.** Votes are counted by name, and enrollment knew only the default of `coding.max_colluders`.

**Fix.** A token's certificate holds the worker's rank among those of its address, and the leader admits
to a job only ranks below its signer count. A rank in the certificate, unlike a count of connections,
also stops a holder that rotates its names. All tokens without `--network` together admit 10 workers.
The rest has no fix: nothing tells several addresses of one holder from several machines, or the workers
behind a trusted NAT from one machine. `--network` and `--trusted-network` are the operator's explicit
choice of that risk. Eleven honest machines and one holder of their eleven addresses can send the
same requests, and behave alike until they sign a forgery. A limit by `machine_id` would pass the
expected failure, but the requester chooses that value. Counting all of a token's workers as ten votes
would make the leader recompute every shard of an autoscaled fleet.

**Test.** `tests/cli/test_revocation.py`: `test_address_has_no_more_votes_than_max_colluders`.

**Cost.** Workers beyond the limit stay idle in such a job. Earlier certificates have no rank until they
are enrolled again.

**Expected failure.**
`transport/test_open_credentials.py::test_one_holder_of_a_network_token_enrolls_at_most_max_colluders_workers`.
