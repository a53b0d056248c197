"""Mutual TLS, the HTTP server and client, leader discovery and chunk downloads."""
