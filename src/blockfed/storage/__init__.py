"""Durable file writes, chunk files and model files."""
