"""The sites' evaluations, as the operator requests, reads and corrects them."""
