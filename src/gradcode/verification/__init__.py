"""Fingerprints and the rules that decide whether a sum may be saved."""
