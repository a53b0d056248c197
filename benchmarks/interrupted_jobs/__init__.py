"""Training jobs that signals and exceptions end at random times, and their oracle."""
