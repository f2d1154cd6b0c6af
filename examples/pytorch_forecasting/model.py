"""The TFT of pytorch-forecasting, with covariates. Needs: pip install pytorch-forecasting."""

from pytorch_forecasting import QuantileLoss, TemporalFusionTransformer


def create_model(history, hidden_size=16):
    windows = history.create_windows(28)
    model = TemporalFusionTransformer.from_dataset(
        windows.create_time_series_dataset(add_relative_time_idx=True),
        hidden_size=hidden_size,
        loss=QuantileLoss([0.1, 0.5, 0.9]),
        learning_rate=0.01,
    )
    return model, windows
