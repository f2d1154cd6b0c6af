"""Credentials and framed mutual-TLS connections."""
