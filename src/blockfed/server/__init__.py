"""The replicas and the workers. Nothing here is imported at a hospital."""

from blockfed.errors import require_extra

# Only a download of etcd needs rattler.
require_extra("server", ["aiohttp", "jinja2", "prometheus_client", "psutil"])
