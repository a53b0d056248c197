"""Commands for the life cycle of studies."""
