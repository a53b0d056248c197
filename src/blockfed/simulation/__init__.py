"""Synthetic sites that load a cluster, time its rounds and verify its results."""
