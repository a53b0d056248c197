"""The leader's part of secure aggregation."""
