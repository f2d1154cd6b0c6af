"""The replicated, hash-chained log and its payloads."""
