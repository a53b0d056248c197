"""The rounds' timing and the daily traffic, as the servers measure them."""
