"""NHITS, TiDE or TFT of neuralforecast, with covariates. Needs: pip install neuralforecast."""

from neuralforecast import models


def create_model(history, name, **options):
    model = getattr(models, name)(
        h=history.horizon,
        futr_exog_list=history.future_columns,
        hist_exog_list=history.past_columns,
        stat_exog_list=history.static_columns,
        **options,
    )
    return model, history.create_windows(model.input_size)
