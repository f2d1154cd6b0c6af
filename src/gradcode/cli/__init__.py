"""The gradcode command."""
