"""Weights, the norm guard and server optimizers. No I/O."""
