"""Commands that check the sites' data and updates."""
