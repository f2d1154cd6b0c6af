"""The stored format of a prepared dataset, and its readers."""
