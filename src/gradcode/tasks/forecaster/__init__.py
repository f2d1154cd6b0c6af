"""The task that trains the built-in demand forecaster."""
