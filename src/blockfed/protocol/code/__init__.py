"""The messages by which the operator publishes training code, and sites fetch it."""
