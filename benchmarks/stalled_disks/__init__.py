"""Fetches, uploads and continuous jobs while the sites' disks stall and workers are killed."""
