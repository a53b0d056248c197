"""Federated training that aggregates each block of a model from the sites that trained it."""
