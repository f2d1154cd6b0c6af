# G9: the night of `current` was deleted

**Found by.** Independent test of the operator's tools.

**How it showed.** With `nights/` as a symbolic link, `current` was gone after two missed nights.

**Cause.** Resolved paths were compared with unresolved ones.

**Fix.** Both are resolved.

**Test.** `tests/night/test_night_stages.py`: `test_night_of_current_stays_if_nights_is_a_link`.

**Cost.** None measured.
