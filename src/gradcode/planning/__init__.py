"""Predictions for a job on a fleet: bits, copies, resources and step time."""
