# torch4-4: a resume was refused because of a CPU count in a module's settings

- **Found by:** independent test of the fix of [clients4-7](clients4-7-resume-accepts-changed-loss-weights.md).
- **How it showed:** exit 2 with unchanged files, on a machine with another number of CPUs.
- **Cause:** that fix digested every container of numbers in the shipped modules, also a dict of settings or the
  result of `time.localtime()`.
- **Fix:** a list, tuple or dict of up to 16 numbers is omitted, like a single number, unless the model or the
  loss holds it in an attribute or a closure.
- **Test:** `test_resume_accepts_a_changed_number_in_the_settings_of_a_module` in `tests/pytorch/test_same_model.py`.
- **Cost:** such a container that is read from a changed file joins the open part of
  [Y12](y12-resume-accepts-changed-data.md). Settings that the model holds must still be equal.
