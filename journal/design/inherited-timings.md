# Timeouts before a leader's first step

Every hedge is a multiple of the median step. Until a leader had one, it took six times the time that
the workers reported for their join test. That was wrong in two ways:

- The test ran once, perhaps hours ago on a booting machine (S4).
- Its time included the download of the inputs. Behind a firewall between the workers, each blob waited
  3 s for two relays, and 24 workers in network namespaces saved no version in 150 s (S3). The status
  kept saying that workers were joining, because the observer kept a stall's first reason.

| Option | Verdict |
| --- | --- |
| Workers report a recent shard time | It is a worker's word, and says nothing of the network. |
| Read the last version's record | One sample, and the last step before a failover is often the slow one. |
| The leader stores its median in a note | Chosen. It writes when the median has moved by a quarter, and never stores less than the former floor of 1 s. |

The join test now times its second computation, whose inputs are cached. With that, the same fleet
behind the firewall had five versions after 46 s (one run, on a loaded machine).
