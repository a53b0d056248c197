"""The `blockfed` command."""
