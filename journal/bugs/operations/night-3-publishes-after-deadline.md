# night-3: a night published after its deadline

- **Found by:** reading; reproduced on a cluster.
- **How it showed:** Another operator resumed the night's job with a later deadline. The night, whose deadline
  was 60 s, published after 124 s and exited 0.
- **Cause:** `submit --wait` follows the job's latest deadline, and the night did not check its own again.
- **Fix:** The night holds a model whose files were written after its deadline.
- **Test:** `tests/night/test_night_stages.py`: `test_model_is_published_only_before_the_nights_deadline`.
- **Cost:** None. The night still waits for the extended job.
