"""Forecasts that share no code with gradcode. Each function returns [series, horizon]."""

import lightgbm
import numpy as np

TRAINING_ROW_COUNT, SEARCH_ROW_COUNT = 200_000, 50_000
TREE_COUNTS = (50, 100, 200, 400, 800)
DEFAULT_SETTINGS = {
    "objective": "l1",
    "learning_rate": 0.05,
    "num_leaves": 63,
    "min_data_in_leaf": 20,
    "feature_fraction": 1.0,
    "weight_power": 0.0,  # A row weighs its scale to this power.
}
# The search changes one setting at a time, and keeps a value that lowers the validation error.
CANDIDATES = {
    "weight_power": (0.5, 1.0),
    "objective": ("l2",),
    "num_leaves": (15, 255),
    "min_data_in_leaf": (200,),
    "feature_fraction": (0.5,),
}
VALIDATION_HORIZON_COUNT = 3  # Or one, if the median series is shorter than 12 horizons.


def forecast_seasonal_naive(histories, horizon, season_length):
    return np.array([np.resize(history[-season_length:], horizon) for history in histories])


class LagFeatures:
    """One row per series, origin and lead, on lags that are divided by their mean."""

    def __init__(self, table, histories):
        self.horizon, self.season_length, self.dates = (
            table.horizon,
            table.season_length,
            table.dates,
        )
        self.lag_count = max(2 * self.season_length, 2 * self.horizon)
        self.lag_count = max(self.lag_count, 56 * (self.season_length == 7))
        self.lengths = np.array([len(history) for history in histories.values()])
        self.values = self.pad_rows(histories.values())
        ends = dict(zip(histories, self.lengths + self.horizon, strict=True))
        self.covariates = [
            self.pad_rows(table.covariates[key][name][: ends[key]] for key in histories)
            for name in next(iter(table.covariates.values()), ())
        ]
        labels = [table.labels.get(key, "") for key in histories]
        self.label_codes = np.unique(labels, return_inverse=True)[1]

    def pad_rows(self, rows):
        length = self.lag_count + self.lengths.max() + self.horizon + 1
        values = np.full((len(self.lengths), length), np.nan)
        for padded, row in zip(values, rows, strict=True):
            padded[self.lag_count : self.lag_count + len(row)] = row
        return values

    def build_rows(self, series, origins, leads):
        """Return the features, the scales and the targets."""
        context = series[:, None], origins[:, None] + np.arange(self.lag_count)
        lags, period = self.values[context], self.season_length
        scales = np.nanmean(np.abs(lags), axis=1)
        lags /= np.where(scales > 0, scales, 1)[:, None]
        phase_lags = (self.lag_count - period + leads % period)[:, None]
        phase_lags = phase_lags - period * np.arange(self.lag_count // period)
        seasons = np.take_along_axis(lags, phase_lags, axis=1)
        columns = [lags, seasons[:, :2], leads, scales, (origins + leads) % period]
        columns += [np.ma.masked_invalid(seasons).mean(axis=1).filled(np.nan)]
        columns += [np.nanmean(lags[:, -count:], axis=1) for count in (period, 2 * period)]
        columns += [self.label_codes[series]]
        if self.dates is not None:
            times = self.dates[origins + leads]
            columns.append((times - times.astype("datetime64[Y]")).astype(int))
        steps = self.lag_count + origins + leads
        for values in self.covariates:
            columns += [values[series, steps + offset] for offset in (-1, 0, 1)]
            means = np.nanmean(values[context], axis=1)
            earlier = values[series, origins + phase_lags[:, 0]]
            columns += [means, values[series, steps] - means, earlier]
        return np.column_stack(columns), scales, self.values[series, steps]

    def fit_model(self, settings, tree_count, row_count, ends):
        """Train on the targets before ends."""
        generator = np.random.default_rng(0)
        series = generator.choice(np.flatnonzero(ends > 1), row_count)
        origins = generator.integers(1, ends[series])
        leads = generator.integers(self.horizon, size=row_count)
        features, scales, targets = self.build_rows(series, origins, leads)
        rows = (origins + leads < ends[series]) & (scales > 0)
        settings = settings | {"num_threads": 1, "verbose": -1}
        weights = scales[rows] ** settings.pop("weight_power")
        labels = targets[rows] / scales[rows]
        dataset = lightgbm.Dataset(features[rows], labels, weight=weights / weights.mean())
        return lightgbm.train(settings, dataset, tree_count)

    def forecast_rows(self, model, tree_count, origins):
        """Return the forecasts and the targets, for each series with a positive origin."""
        series = np.flatnonzero(origins > 0).repeat(self.horizon)
        leads = np.arange(len(series)) % self.horizon
        features, scales, targets = self.build_rows(series, origins[series], leads)
        forecasts = model.predict(features, num_iteration=tree_count, num_threads=1) * scales
        return forecasts.clip(min=None if (self.values < 0).any() else 0), targets


def tune_settings(rows):
    """Return the settings and the tree count with the least error on the newest horizons."""
    count = VALIDATION_HORIZON_COUNT if np.median(rows.lengths) >= 12 * rows.horizon else 1
    origins = [rows.lengths - age * rows.horizon for age in range(count, 0, -1)]

    def score_settings(settings):
        model = rows.fit_model(settings, TREE_COUNTS[-1], SEARCH_ROW_COUNT, origins[0])

        def sum_errors(tree_count):
            pairs = (rows.forecast_rows(model, tree_count, origin) for origin in origins)
            return sum(np.abs(forecasts - targets).sum() for forecasts, targets in pairs)

        return *min((sum_errors(tree_count), tree_count) for tree_count in TREE_COUNTS), settings

    best = score_settings(DEFAULT_SETTINGS)
    for key, values in CANDIDATES.items():
        results = [score_settings(best[2] | {key: value}) for value in values]
        best = min(best, *results, key=lambda result: result[0])
    return best[2], best[1]


def forecast_lightgbm(table, histories):
    """Tune one model for all series and leads, and fit it again with the validation rows."""
    rows = LagFeatures(table, histories)
    settings, tree_count = tune_settings(rows)
    model = rows.fit_model(settings, tree_count, TRAINING_ROW_COUNT, rows.lengths)
    return rows.forecast_rows(model, tree_count, rows.lengths)[0].reshape(-1, table.horizon)
