"""HTTP/1.1 clients and servers behind `Network`."""
