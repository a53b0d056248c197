"""The HAProxy configuration that puts every node behind one public port."""

import re
from collections.abc import Mapping

from blockfed.errors import ConfigurationError
from blockfed.protocol.rpc import Address
from blockfed.transport.tls import SERVER_DOMAIN

MAX_PORT = 65535

_HEAD = """\
# Written by `blockfed gateway`. TLS passes through, so this machine needs no key.
# A client names its target in the SNI, as pPORT.NODE.{domain}.
# Without `maxconn`, HAProxy accepts about half as many connections as `ulimit -Hn` shows.
# Downloads use this machine's congestion control: set net.ipv4.tcp_congestion_control=bbr.
defaults
    mode tcp
    option tcpka
    timeout connect 5s
    timeout client 1h
    timeout server 1h
    timeout client-fin 30s
    timeout server-fin 30s
    default-server init-addr libc,none

frontend blockfed
    bind {bind}
    tcp-request inspect-delay 10s
    tcp-request content reject unless {{ req.ssl_hello_type 1 }}
    tcp-request content set-var(txn.port) req.ssl_sni,field(1,.),bytes(1)
    tcp-request content set-dst-port var(txn.port)
"""
_ROUTE = (
    "    use_backend {node} if {{ req.ssl_sni -m end .{node}.{domain} }} "
    "{{ dst_port {first_port}:{last_port} }}\n"
)
_BACKEND = """
backend {node}
    server {node} {host}:+0
"""


def render_haproxy_config(port_counts: Mapping[Address, int], bind: str) -> str:
    """Return a configuration that forwards only to `port_counts` ports from each address on."""
    routes, backends = [], []
    for address, count in port_counts.items():
        last_port = min(address.port + count - 1, MAX_PORT)
        values = {"node": address.node, "domain": SERVER_DOMAIN}
        routes.append(_ROUTE.format(**values, first_port=address.port, last_port=last_port))
        backends.append(_BACKEND.format(**values, host=_check_host(address.host)))
    head = _HEAD.format(domain=SERVER_DOMAIN, bind=_check_host(bind))
    return "".join([head, *routes, *backends])


def _check_host(text: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9._:*-]+", text):
        raise ConfigurationError(f"{text!r} is not a host name or an IP address")
    return text
