"""The task that trains a user's PyTorch model."""
