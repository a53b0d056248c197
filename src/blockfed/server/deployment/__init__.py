"""The directories that `blockfed init` writes and that nodes start from."""
