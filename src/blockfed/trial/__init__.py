"""A whole federation in one person's hands, on one machine: `cluster run` and its mask service."""
