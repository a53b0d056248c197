"""The replicas and the workers. Nothing here is imported at a hospital."""
