"""Where the time of a simulated round goes. `python -m benchmarks.time_breakdown --help`."""
