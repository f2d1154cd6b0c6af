# ops4-1: an enrollment in progress undid the withdrawal of its token

**Found by.** Independent test of the operator's tools.

**How it showed.** In 3 of 18 trials, a token admitted a new machine after `rm -r authority/tokens`.

**Cause.** Each enrollment ended by writing the grant again, with its new node.

**Fix.** A grant is written once. The nodes of a token are in `authority/token-nodes/`.

**Test.** `transport/test_repeated_enrollment.py::test_enrollment_in_progress_does_not_undo_a_withdrawal`.

**Cost.** One more file for each used token.
