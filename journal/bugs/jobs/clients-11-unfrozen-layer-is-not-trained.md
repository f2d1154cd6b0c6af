# clients-11: a layer that a pass unfreezes was never trained

- **Found by:** independent test of the clients.
- **How it showed:** a validation loss of 0.413 for 0.043, with exit 0.
- **Cause:** only the initial `requires_grad` selected the trained parameters.
- **Fix:** a parameter whose flag a trial pass changes is trained, and each pass starts from the initial
  flags. Any other change of a flag is undone and stops the job with the name.
- **Test:** `test_optimizer_skips_a_parameter_without_a_gradient` and
  `test_single_change_of_requires_grad_stops_the_job_with_the_name` in `tests/pytorch/`.
- **Cost:** None measured.
