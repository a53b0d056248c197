"""Jobs of both PyTorch loops under faults, with an account of every training step."""
