"""Commands that issue certificates to people, and replace the authority."""
