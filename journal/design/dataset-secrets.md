# A dataset's secrets and a relay's address

## Secrets

The offer of a job held the dataset's URL with its password, and every worker got it on connecting.
The join test reads a batch, so it needed that password.

| Option | Verdict |
| --- | --- |
| A join test on synthetic data | It would not cover the code that reads data, and stored jobs have their probe's digest. |
| Coordinators read any block for a joining worker | Every unknown digest would become a request to the store. |
| Repeat the join test with the password | It shows that the worker reaches the store, but loads the model twice. |
| **The leader keeps the blocks that its own join test has read, and serves those** | Chosen. It needs no read for a worker, and a passed test is answered with the whole URL. |

A URL without secrets is offered at once. With secrets, a worker that cannot reach the store now
passes its join test and reports the failure at its first step, as one with a warm cache does.

## Secrets in model.arguments

A factory that reads its own data gets that URL in `model.arguments`, and every worker got it on
connecting. The join test calls the factory, so the whole test cannot come first.

| Option | Verdict |
| --- | --- |
| Refuse such a job | It breaks jobs that ran with 17e14fc, also those with a harmless query string. |
| Call the factory with the masked URL | A factory that downloads its data fails. |
| **A preliminary probe with the digest of the source code, answered with the arguments** | Chosen. It costs a round trip, and only in jobs with such a URL. |

A machine of the right release that then computes other bits has still seen the arguments. Against an
attacker the two stages are equally weak: whoever is enrolled can run the public code and pass both.

## Addresses

A relay's `Hello` named any host. Coordinators dialed a hosted relay's to check its key, and workers
dialed a dedicated relay's unchecked. Now the host is the connection's source address, or the one in
the certificate. Resolving an advertised name and comparing it with the source was rejected: its
owner can change the answer after the check.
