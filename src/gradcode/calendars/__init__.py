"""Frequencies, timestamps and the inference of a table's calendar. No I/O."""
