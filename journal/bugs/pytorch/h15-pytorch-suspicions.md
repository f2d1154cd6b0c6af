# H15: suspicions about PyTorch jobs (open in part)

Found by an independent test of PyTorch jobs, as leads. The tests are in `tests/pytorch/`.

| Suspicion | Result | Test |
| --- | --- | --- |
| `predict` gets redacted arguments | Reproduced. An export must not hold a secret, so it has the forecast of fixed inputs, and `predict` exits 2 if its model gives another. | `test_predict_refuses_a_model_that_a_redacted_argument_changes` |
| `inf` is exported as `null` | Reproduced and fixed, with the encoding of [Y7](y7-arguments-change-on-nodes.md). | `test_predict_uses_the_weight_of_the_validation[limit-inf]` |
| `export` fails once the data file has grown | Reproduced and fixed: only training checks the sample count. | `test_grown_data_file_prevents_training_but_not_the_export` |
| A TorchScript function's first call has other bits | Reproduced: the trial refused the model. Fixed from revision 4, which turns TorchScript's optimizer off. | `test_torchscript_function_has_the_same_bits_in_every_call` |
| An SQLite connection fails the job | Reproduced and fixed: all of a job's code runs on one thread. | `test_passes_run_on_the_thread_of_the_factory` |
| NumPy's kernels are pinned only by opt-in | True, and unchanged. Such a worker becomes `incompatible`, and its result is not saved. Pinning would change the bits of stored jobs. | `test_worker_whose_numpy_differs_after_the_join_test_is_incompatible` |
| A rare unlisted operator fails the job | Not tried. The docs promise that it stops the job, and no trial can take every branch. | |
| A depthwise transposed convolution with `output_padding` is wrong | Reproduced and fixed: it takes the general kernel. | `test_depthwise_transposed_convolution_with_output_padding_matches_pytorch` |
| A loader's own `__iter__` is ignored | Reproduced. Such a loader is refused, as unknown samplers are. | `test_loader_with_its_own_iteration_is_refused` |
| `momentum=None` keeps noise in small variances | Not seen after the fix of [clients-5](clients-5-first-pass-state-keeps-noise.md). | `test_cumulative_variances_of_unscaled_inputs_are_accurate` |

**Still open:** `predict` refuses such a model. No fix is possible: two jobs that differ only in the secret
have the same description, and nothing tells a secret query from another.

**Expected failure:**
`pytorch/test_same_model.py::test_predict_rebuilds_a_model_that_depends_on_a_redacted_argument`.
