"""A relay's state machine."""
