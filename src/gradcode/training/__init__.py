"""The deterministic function from one version to the next."""
