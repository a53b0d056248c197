"""Observes optimizers, and keeps their copies of the weights current."""
