"""A module's tensors: their names, kinds, copies and files."""
