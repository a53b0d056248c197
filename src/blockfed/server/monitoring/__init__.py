"""Prometheus metrics, health endpoints, structured logs and exports of learning curves."""
