"""Real training by simulated hospitals. Needs the `demo` extra."""
