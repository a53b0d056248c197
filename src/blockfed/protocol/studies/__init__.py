"""Messages about further studies."""
