"""A round, from its schedule to its committed version."""
