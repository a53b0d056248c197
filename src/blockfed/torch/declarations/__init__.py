"""The evidence that a site trained a block on its own data."""
