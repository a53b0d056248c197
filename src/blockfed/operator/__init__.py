"""The operator's side of the protocol."""
