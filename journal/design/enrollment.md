# Enrolling autoscaled machines

A replacement machine has to get an identity without a person, while one identity stays one vote
and an excluded machine stays out. These options were compared by reasoning; none was timed.

| Option | Verdict |
| --- | --- |
| A pool of credentials in the machine image | Every machine could use every identity. |
| Coordinators sign certificates | Highly available, but puts the authority's key on three exposed machines, and needs a listener without client certificates on each. |
| A separate server beside the authority | Chosen. While it is down, no new machine enrolls; running ones are unaffected. |

With names from a counter, one machine could redeem a token many times: it would get many votes,
redraw its group, and return after an exclusion. The name is therefore the source address of the
connection. The costs: NAT makes many machines one, and an excluded address stays barred when the
cloud reassigns it. Someone with a token and many addresses is limited only by the token's count.

## NAT and several workers on a machine

With names from the address alone, two machines behind one NAT got the same name and ended each
other's sessions, with no error.

| Option | Verdict |
| --- | --- |
| Names from the public key | Any token holder takes the token's whole count, and returns after an exclusion. |
| N slots per address, for good | Bounds the votes across tokens, but a preempted machine never frees its slot, and its old key stays valid. |
| One host for everything behind an address | Host separation would load the few other hosts of a group with most of its shards. |
| `--per-address N`, with a claimed host and node | Chosen. The default of 1 keeps one vote per address. Excluded nodes count against N in later tokens; live ones of earlier tokens do not. |

That left two ways to eleven votes, which forge a step: `--per-address 64`, and a small value with a
token that is renewed every night. Now the names that an address has from all tokens count, and N is
at most 9. Counting only connected nodes would not do, since a holder can enroll first and connect
later. Autoscaled fleets behind NAT need new names for ever, so the earlier rule remains as
`--trusted-network`. A Kubernetes node also owns a range of pod addresses, hence `--network`.

## Replacing a coordinator

A new key is of no use while the old one works. A list of key digests in `cluster.toml` would need a
check in each of four TLS clients and servers. A revocation list in `ca.pem` is checked by OpenSSL in
all of them, since they share one function that creates contexts. The roots of a492e4f may not sign
such lists, so the root is signed again with the same key and name. etcd's authority serves only
three machines and is simply replaced, which costs a joint restart. Instead of editing etcd's member
list, members are discarded when the addresses change and founded again, as in every local resume.

## The installed etcd

The automatic installation stays at 3.4.16. That was conda-forge's newest build on offer, and Debian
12 has 3.4.23. The 3.5.1 on PyPI is a third party's copy from 2021. The makers' own archives could not
be downloaded, so neither their checksums nor an upgrade of stored data could be tested. A 3.5 on
`PATH` takes precedence, and the Dockerfile has one.

## One key for each name

A worker redeemed its token twice, and showed one key to coordinators and the other to relays. The
leader then took the relays for liars.

| Option | Verdict |
| --- | --- |
| Refuse a second redemption | A reinstalled machine, or one whose reply was lost, could never join. |
| A revocation list in `ca.pem` | Every node would need the new file after each preemption. |
| Store the valid public key | A coordinator that lags would dismiss the honest new key, and its worker would exit. |
| **A generation in the certificate; the cluster stores the lowest valid one** | Chosen. It only grows, so neither a lagging coordinator nor a late write refuses the newest key. |

The server stores the generation before it signs. A name's first key needs no write.

## Tokens without a network

One holder with eleven addresses had eleven votes. A cap for each token fails when tokens are
renewed nightly, so all such tokens share one count of ten, outside `tokens/`, which operators may
delete. `token` warns instead of failing, since a generous `--count` for a small fleet is harmless.
