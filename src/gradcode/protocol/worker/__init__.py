"""A worker's state machine."""
