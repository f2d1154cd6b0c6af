"""Enrollment of new machines with an operator-issued token."""
