"""Detects values from before a load."""
