# G11: a withdrawn table ended the night

**Found by.** Independent test of the operator's tools.

**How it showed.** The night exited with a traceback before it trained.

**Cause.** No stage handled `OSError`.

**Fix.** A withdrawn table is skipped, and a file error fails only its stage.

**Test.** `tests/night/test_night_stages.py`: `test_file_error_skips_no_later_stage`.

**Cost.** None measured.
