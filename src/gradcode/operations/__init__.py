"""What an operator does with a job: read it, submit it, watch it and export its results."""
