"""The stages of predict: its inputs, the forecasts of a range of series, and its output."""
