"""The workers' membership, health and chunks."""
