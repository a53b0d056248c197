"""Jobs with several ranks."""
