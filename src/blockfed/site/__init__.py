"""The code that runs at a hospital: enrollment, policy, the outbox and uploads."""
