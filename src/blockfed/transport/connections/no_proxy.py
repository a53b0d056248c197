"""Decides whether NO_PROXY excludes a target from the proxy."""

import contextlib
import ipaddress
import urllib.request


def is_excluded_from_proxy(host: str, port: int) -> bool:
    """A CIDR range covers numeric addresses only: a site may be unable to resolve a host name."""
    for entry in urllib.request.getproxies().get("no", "").split(","):
        with contextlib.suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip(), strict=False):
                return True
    return bool(urllib.request.proxy_bypass(f"{host}:{port}"))
