"""Records what clients send and get under faults, and checks the record against each promise."""
