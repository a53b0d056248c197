"""The mask service of secure aggregation, which a second organization runs."""
