"""What sites and operators share: the connection, leases and fetches."""
