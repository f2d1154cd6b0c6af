"""The polynomial gradient code over a prime field."""
