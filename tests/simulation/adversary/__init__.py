"""Adversaries that search the simulation for a forgery and for the slowest schedule."""
