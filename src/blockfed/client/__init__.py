"""The site's and the operator's side of the protocol."""
