"""PyTorch DDP and torchft on the same model, batches and faults as gradcode."""
