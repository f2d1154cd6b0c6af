# CI: an append to a sum dataset raised `OverflowError` with NumPy 2.0.0

- **Found by:** the tests with the lowest declared dependency releases.
- **How it showed:** An append of a late row to a dataset of one file failed with a traceback.
- **Cause:** That release's `isin` converts a `uint64` fingerprint to `intp` for its lookup table.
- **Fix:** `kind="sort"`.
- **Test:** `tests/data/test_appends.py`: `test_late_shipment_is_added_once`, in `make test-minimum`.
- **Cost:** None measured.
