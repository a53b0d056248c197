"""Keeps and sends an update until its outcome is final."""
