"""Models that the cluster can train."""
