# recheck-torch-7: a resume accepted changed tensors of a split dataset

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** the resume exited 0, and `replay` then exited 1.
- **Cause:** below the root, the digest entered only instances of `Dataset`.
- **Fix:** it enters every object with `__len__` and `__getitem__`, except a module. Arrays in other
  objects, such as dataclasses, remain part of [Y12](y12-resume-accepts-changed-data.md).
- **Test:** `test_resume_refuses_a_changed_tensor_of_a_split_map_style_dataset` in
  `tests/pytorch/test_same_model.py`.
- **Cost:** None measured.
