"""The read-only dashboard: the replicas render it, and a loopback forwarder shows it."""
