# K9: a takeover restored a lifted exclusion

**Found by.** Independent test of clients' histories.

**How it showed.** The coordinators crashed just after an exclusion. `readmit` succeeded, and the next
leader excluded the worker again.

**Cause.** The note of open disputes is rewritten only after the exclusion is saved, so the next leader
judged it again.

**Fix.** A readmission stores its job's saved version, and an inherited dispute about any step that had
begun by then does not exclude that worker. A first fix matched only the exclusion's own version, or a
readmission in the current term; the script still failed in one of two runs, with other evidence.

**Test.** `tests/protocol/test_evidence.py`: `test_a_stale_note_does_not_restore_a_lifted_exclusion`.

**Cost.** A readmission has a new field with a default. A new lie within three versions of it goes
unpunished if the leader changes before the verdict.
