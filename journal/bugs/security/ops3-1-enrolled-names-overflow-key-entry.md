# ops3-1: over 1 MiB of enrolled names ended every leader's term

**Found by.** Independent test of the operator's tools.

**How it showed.** With 16,500 names of 63 characters, `enroll-server` caused 12 elections in 60 s, and no machine
could enroll.

**Cause.** One entry of the stream `keys` had all changed names, or all names, without a bound.

**Fix.** The names are split into entries of at most 256 KiB. Only the last entry of a complete set moves
`base_index`, so a term that ends between two of them loses no stored name.

The search for other entries without a bound found the control entry, which has every revoked name, exclusion,
readmission and deleted job's id. A submission or a revocation that would take it above 960 KiB now gets an
`InputError`, where it could end the term. Version, validation and timeline entries are bounded.

That still ended the term at about 4,000 exclusions. Above 32 KiB, the exclusions, readmissions and revoked names are
now a blob that the entry names. A stream of changes would write less, but every reader, also an offline one, would
have to fold it. A submission omits the inherited exclusions that the cluster has. A merge sends only the missing
records, in pages. The ids of deleted jobs stay in the entry, because a recovering replica needs them before it copies
blobs; a deletion that would not fit exits 2.

**Test.** `storage/test_control_log.py` and `protocol/test_control_size.py`.

**Cost.** One more encoding of the control state for each submission. Each change of a large set writes it whole.
