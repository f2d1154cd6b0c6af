"""Fault injection, simulation and the history checker."""
