"""What limits and records a site's egress: policy, masks and the privacy budget."""
