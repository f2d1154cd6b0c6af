# L6: sinh and cosh depended on the C library in PyTorch 2.14

- **Found by:** an adversarial test before this round.
- **How it showed:** they were listed as portable.
- **Cause:** the list was audited for one release.
- **Fix:** revision 4 [replaces both](../../design/pytorch-operators.md), and a release without an audit needs the
  same C library everywhere.
- **Test:** `test_release_without_an_audit_needs_the_same_c_library_everywhere` and
  `test_replacements_keep_special_values_and_types` in `tests/pytorch/test_operators.py`.
- **Cost:** See the linked entry.
