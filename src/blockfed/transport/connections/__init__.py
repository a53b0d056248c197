"""TLS connections on non-blocking sockets."""
