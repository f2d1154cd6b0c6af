# H6: three suspicions about the error bound

**Found by:** reading the code.

**`int16` jobs:** Reproduced. Fixed for new and resumed jobs ([W1](w1-gradient-exceeds-bound.md)).

**The tie rule:** Reproduced on a row whose sums all cancel, and fixed for revision 4: such a row's tolerance
follows the size of its terms
(`data/test_branches.py::test_ties_are_resolved_in_a_row_whose_arguments_all_cancel`). It costs one more pass
over half of the weights.

**A bound above half the norm at the prime 61:** Not rerun. It follows from the scale rule: a group of 16
shards has a bound of 0.59 of its sum's norm at the finest scale that does not wrap. The bound still holds,
and the manual now says when it is that wide.

**Test of resumed jobs:** `numerics/test_bound_sweep.py::test_bound_holds_for_a_resumed_int16_job`.
