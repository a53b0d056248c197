"""Injects faults into real processes under load, and checks what the sites recorded."""
