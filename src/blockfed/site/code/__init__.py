"""Runs the operator's training code at a hospital, once the hospital has approved it."""
