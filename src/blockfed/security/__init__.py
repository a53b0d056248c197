"""Certificate authorities, credentials and upload grants."""
