"""Trains and forecasts from past cutoffs, and compares the forecasts with the later rows."""
