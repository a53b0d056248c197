"""Tools that test a real cluster."""
