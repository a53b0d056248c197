"""The quality of ternary transfers, with and without each residual. See journal/ternary.md."""
