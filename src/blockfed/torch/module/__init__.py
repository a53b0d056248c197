"""A module as the federation's schema describes it: its blocks, tables, statistics and modes."""
