"""The checks of `blockfed site check`."""
