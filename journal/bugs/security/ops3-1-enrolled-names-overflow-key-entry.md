# ops3-1: over 1 MiB of enrolled names ended every leader's term (open in part)

**Found by.** Independent test of the operator's tools.

**How it showed.** With 16,500 names of 63 characters, `enroll-server` caused 12 elections in 60 s, and no machine
could enroll.

**Cause.** One entry of the stream `keys` had all changed names, or all names, without a bound.

**Fix.** The names are split into entries of at most 256 KiB. Only the last entry of a complete set moves
`base_index`, so a term that ends between two of them loses no stored name.

The search for other entries without a bound found the control entry, which has every revoked name, exclusion,
readmission and deleted job's id. A submission or a revocation that would take it above 960 KiB now gets an
`InputError`, where it could end the term. Version, validation and timeline entries are bounded.

**Still open.** The control entry still ends the term at 1 MiB, which takes about 4,000 exclusions or readmissions
with long names, or tens of thousands of deleted jobs. `revoke` is refused beyond 15,000 names of 63 characters. A fix
needs a stream of changes for each, which every reader of the control state, also an offline one, would have to fold.
By reading, a merge is refused above the API's 16 MiB, which is 250,000 enrolled names of that length.

**Test.** `storage/test_control_log.py` and `protocol/test_control_size.py`. The expected failure is
`test_control_entry_with_many_exclusions_fits_in_the_log`.

**Cost.** One more encoding of the control state for each submission and revocation.
