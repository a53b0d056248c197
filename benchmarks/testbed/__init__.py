"""Servers with rate-limited links on one machine. `python -m benchmarks.testbed --help`."""
