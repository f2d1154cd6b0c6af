"""The state machine that schedules one group."""
