"""Turns trained tensors into an encoded update."""
