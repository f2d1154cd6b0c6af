"""Tables to content-addressed blocks."""
