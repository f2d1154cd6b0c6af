# The first training batch after a forecast had `inference_input_size`

- **Found by:** a rerun of the reproduction of [other forecasts than the library's](library-forecasts-differ.md), whose fix caused it.
- **How it showed:** a recurrent neuralforecast model with a longer `inference_input_size` exited 2, because its shards did not add
  up. With `model.loss_reduction = "shard_mean"` it trained, but a process's first gradient after a validation differed from the workers'.
- **Cause:** `convert_batch` read the trainer's stage before the step had set it, so it saw that of the previous call. The longer
  series gave the library several training windows for each sample.
- **Fix:** the caller passes the stage.
- **Test:** `test_gradient_after_a_forecast_has_the_training_input_size` in `tests/pytorch/test_library_forecasts.py`.
- **Cost:** none. No release had the bug.
