"""The leader's side of the home workers. `protocol/home` has the protocol."""
