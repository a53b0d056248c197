"""The HAProxy configuration that puts every node behind one public port."""

import ipaddress
import re
from collections.abc import Mapping, Sequence
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.protocol.rpc import Address
from blockfed.transport.tls import SERVER_DOMAIN

MAX_PORT = 65535
RESOLVER_CONFIG_PATH = Path("/etc/resolv.conf")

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

# A node's name is followed when its address changes. The last answer outlasts a DNS outage.
resolvers system
    parse-resolv-conf
    accepted_payload_size 8192
    timeout resolve 3s
    hold other 1d
    hold refused 1d
    hold timeout 1d

frontend blockfed
    # On a kernel without IPv6, pass `--bind 0.0.0.0:PORT` to `blockfed gateway`.
    bind {bind} v4v6
    tcp-request inspect-delay 10s
    tcp-request content reject unless {{ req.ssl_hello_type 1 }}
    tcp-request content set-var(txn.port) req.ssl_sni,field(1,.),bytes(1)
    tcp-request content set-dst-port var(txn.port)
"""
_ROUTE = (
    "    use_backend {node} if {{ req.ssl_sni -m end .{node}.{domain} }} "
    "{{ dst_port {first_port}:{last_port} }}\n"
)
_BACKEND = "\nbackend {node}\n"
_SERVER = "    server {node}.{index} {host}:+0{options}\n"
_RESOLVER_OPTIONS = " resolvers system init-addr none resolve-prefer ipv4 resolve-opts allow-dup-ip"


def render_haproxy_config(
    port_counts: Mapping[Address, int], bind: str, *, search_domains: Sequence[str] = ()
) -> str:
    """Return a configuration that forwards only to `port_counts` ports from each address on."""
    routes, backends = [], []
    for address, count in port_counts.items():
        last_port = min(address.port + count - 1, MAX_PORT)
        values = {"node": address.node, "domain": SERVER_DOMAIN}
        routes.append(_ROUTE.format(**values, first_port=address.port, last_port=last_port))
        backends.append(_render_backend(address, search_domains))
    head = _HEAD.format(domain=SERVER_DOMAIN, bind=_check_host(bind))
    return "".join([head, *routes, *backends])


def read_search_domains() -> list[str]:
    """Return the domains that this machine's resolver appends to a short name."""
    lines = RESOLVER_CONFIG_PATH.read_text().splitlines() if RESOLVER_CONFIG_PATH.exists() else []
    lists = [words[1:] for words in map(str.split, lines) if words[:1] in (["search"], ["domain"])]
    return [domain for domain in (lists[-1] if lists else ()) if domain != "."]


def _render_backend(address: Address, search_domains: Sequence[str]) -> str:
    """HAProxy's own resolver reads neither search domains nor /etc/hosts.

    So each full name is a server, which is disabled unless DNS has it, and the first enabled one is
    used. The last one has the address that libc gave at HAProxy's start.
    """
    host = address.host
    try:
        ipaddress.ip_address(host)
        names = []
    except ValueError:
        names = [host, *(f"{host}.{domain}" for domain in search_domains if host[-1] != ".")]
    servers = [*((name, _RESOLVER_OPTIONS) for name in names), (host, "")]
    lines = [_BACKEND.format(node=address.node)]
    for index, (name, options) in enumerate(servers):
        values = {"host": _check_host(name), "options": options + " backup" * (index > 0)}
        lines.append(_SERVER.format(node=address.node, index=index, **values))
    return "".join(lines)


def _check_host(text: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9._:*\[\]-]+", text):
        raise ConfigurationError(f"{text!r} is not a host name or an IP address")
    return text
