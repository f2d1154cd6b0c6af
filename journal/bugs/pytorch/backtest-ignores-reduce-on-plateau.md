# A backtest without a cluster ignored `ReduceLROnPlateau`

- **Found by:** an independent test of PyTorch models.
- **How it showed:** it scored a WAPE of 4.04% for a job whose model has 2.88% on a cluster.
- **Cause:** `train_in_process` validated only for early stopping.
- **Fix:** it validates for a plateau too, and applies the leader's `decide_rate_reduction`.
- **Test:** `tests/pytorch/test_backtest_training.py`.
- **Cost:** such a backtest validates at each `training.validation_interval`.
