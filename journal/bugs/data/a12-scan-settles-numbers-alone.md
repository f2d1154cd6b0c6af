# A12: each `--scan` part settled ambiguous numbers alone

- **Found by:** independent test of tables.
- **How it showed:** `1.234` was stored as 1.234, although another file proved the comma.
- **Cause:** A part saw only its own splits.
- **Fix:** A part with an unsettled file also reads the others' evidence.
- **Test:** `tests/data/test_append_conventions.py`: `test_scan_part_uses_the_evidence_of_other_parts`.
- **Cost:** Such a part reads the whole table.
