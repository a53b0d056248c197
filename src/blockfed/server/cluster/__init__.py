"""Creates a federation, and runs its nodes as processes."""
