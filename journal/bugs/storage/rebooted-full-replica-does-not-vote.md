# The manual said that a full replica still votes, also after a reboot

- **Found by:** an independent record of clients' calls.
- **How it showed:** a coordinator that rebooted with a full disk stayed `recovering` until 2 s after there was room. The other two finished their jobs.
- **Cause:** a reboot discards the etcd member, and the recovery copies the missing blobs before the replica rejoins.
- **Fix:** only of the manual, which now has this limit. A replica that may have lost acknowledged data must catch up before it votes.
- **Test:** none; the product is unchanged.
- **Cost:** until there is room, the cluster tolerates no further loss of a coordinator.
