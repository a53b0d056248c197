"""Staging, folding and serving of one shard of the chunks."""
