# One set of revocation records

## Problem

Revoked names, key generations, token uses and withdrawals had four stores and three merge rules.
Tokens and hosts were encoded as the key generations of reserved names, and a withdrawal as the
generation 2^62. Four predicates decided whether to serve a peer, and each restore bug (K3, core4-4,
security2-6, core5-1) was one of them missing one source.

## Decision

A `RevocationRecord` has a kind, a subject, a value and a signature. The authority's file, the
replicated stream `keys` and each coordinator's file hold the same `RevocationSet`, and every
transfer is a union. `find_denial` is the only predicate. The control entry repeats the revoked names,
so an API request still needs one linearizable read.

The authority signs with its root key. A coordinator signs a revocation that an operator requests,
since most operators have no authority, and whatever it converts from release 0.3.0. A record outlives
its signer's replacement. The signature also detects a damaged line, which the next merge repairs.

## When is the set complete?

| Option | Result |
| --- | --- |
| Wait for the authority after every founding | Rejected. A reboot of two coordinators is a founding, so a job would stop until an operator acts, which weakens P4. |
| Trust the files in the credentials directories | Rejected. On Kubernetes they end with the pod, so the same reboot would wait. |
| Wait only after `--accept-data-loss` (0.3.0) | A restore of all disks, or a second `--bootstrap`, lifts revocations. |
| Two intact data disks prove it | Chosen. Any other founding writes the note `storage/founding`, and the cluster serves only the authority until a merge names that founding. |

A disk is intact if it is complete and `log.sqlite` has the birth time that the database recorded.
The inode number and ctime, which identify etcd's directory, do not suit this: a file system reuses
inode numbers, and the `chown` of a Kubernetes `fsGroup` changes the ctime.

No software on the machines can tell a block-level snapshot of all disks from a reboot. The same holds
for files that are overwritten in place, and for a backup made by 0.3.0. Those restores need
`--accept-data-loss`, as they do for the saved versions.

## Withdrawal

`gradcode withdraw` succeeds only once the cluster has the record. Deleting a grant runs no code, so it
still becomes a record at the next merge.
