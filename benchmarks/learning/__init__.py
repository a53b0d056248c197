"""Model quality experiments. Run them from the repository root with `python -m`."""
