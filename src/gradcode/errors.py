"""Exceptions that the command line maps to exit statuses."""


class GradcodeError(Exception):
    """An operation failed (exit status 1)."""


class InputError(GradcodeError):
    """An option, configuration or file is invalid (exit status 2)."""
