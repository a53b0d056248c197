"""Typed messages, endpoints and reason codes. No I/O."""
