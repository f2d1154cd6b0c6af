"""A seeded, deterministic simulation of the protocol's state machines, in virtual time."""
