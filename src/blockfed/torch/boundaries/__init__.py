"""Step boundaries, and what a loop saves when it is interrupted."""
