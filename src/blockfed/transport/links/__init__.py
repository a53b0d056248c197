"""Adapts transfers to a site's link and to its limit on connections."""
