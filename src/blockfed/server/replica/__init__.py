"""Durable storage of versions: votes, catch-up, retention and repair."""
