"""Coordinator, worker and relay processes."""
