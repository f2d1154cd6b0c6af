"""Forecasts that share no code with gradcode. Each function returns [series, horizon]."""

import lightgbm
import numpy as np

TRAINING_ROW_COUNT = 200_000
LIGHTGBM_SETTINGS = {"objective": "l1", "learning_rate": 0.05, "num_leaves": 63, "verbose": -1}
TREE_COUNT = 400


def forecast_seasonal_naive(histories, horizon, season_length):
    return np.array([np.resize(history[-season_length:], horizon) for history in histories])


def forecast_lightgbm(histories, horizon, season_length, dates):
    """Fit one model to all series and leads, on lags that are divided by their mean."""
    lag_count = max(2 * season_length, 2 * horizon, 56 * (season_length == 7))
    lengths = np.array([len(history) for history in histories])
    values = np.full((len(histories), lag_count + lengths.max() + horizon), np.nan)
    for row, history in zip(values, histories, strict=True):
        row[lag_count : lag_count + len(history)] = history

    def build_features(series, origins, leads):
        lags = values[series[:, None], origins[:, None] + np.arange(lag_count)]
        scales = np.nanmean(np.abs(lags), axis=1)
        lags /= np.where(scales > 0, scales, 1)[:, None]
        first_lag = lag_count - season_length + leads % season_length
        seasonal_lags = np.take_along_axis(lags, first_lag[:, None] - [0, season_length], axis=1)
        columns = [lags, seasonal_lags, leads, scales, (origins + leads) % season_length]
        if dates is not None:
            times = dates[origins + leads]
            columns.append((times - times.astype("datetime64[Y]")).astype(int))
        return np.column_stack(columns), scales

    generator = np.random.default_rng(0)
    series = generator.integers(len(histories), size=TRAINING_ROW_COUNT)
    origins = generator.integers(1, lengths[series])
    leads = generator.integers(horizon, size=TRAINING_ROW_COUNT)
    features, scales = build_features(series, origins, leads)
    targets = values[series, lag_count + origins + leads]
    rows = np.isfinite(targets) & (scales > 0)
    dataset = lightgbm.Dataset(features[rows], targets[rows] / scales[rows])
    model = lightgbm.train({**LIGHTGBM_SETTINGS, "num_threads": 1}, dataset, TREE_COUNT)
    series, leads = np.divmod(np.arange(len(histories) * horizon), horizon)
    features, scales = build_features(series, lengths[series], leads)
    return (np.maximum(model.predict(features), 0) * scales).reshape(-1, horizon)
