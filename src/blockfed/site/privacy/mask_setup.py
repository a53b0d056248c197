"""A hospital's side of the key exchange with the mask service's organization."""

import json
import re
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.protocol.masks import PublicKey
from blockfed.protocol.rpc import Role
from blockfed.security.envelopes import ensure_signing_key
from blockfed.site.privacy.policy import POLICY_FILE_NAME, read_policy, write_default_policy
from blockfed.storage.files import write_file_durably
from blockfed.transport.tls import Credentials


def parse_public_key(text: str) -> PublicKey:
    """Ignore whitespace and letter case, which a key may acquire in a message."""
    key = "".join(text.split()).lower()
    if not re.fullmatch(r"[0-9a-f]{64}", key):
        raise ConfigurationError(f"a key has 64 hexadecimal digits; got {text!r:.100}")
    return key


def set_up_masking(
    site_directory: Path, service_key: PublicKey, *, may_replace: bool = False
) -> tuple[str, PublicKey]:
    """Pin `service_key` in the policy. Return the site's name and its public signing key."""
    peer = Credentials(site_directory).peer
    if peer.role is not Role.SITE:
        raise ConfigurationError(f"{site_directory} belongs to {peer.role} {peer.name!r}, no site")
    write_default_policy(site_directory)
    path = site_directory / POLICY_FILE_NAME
    pinned_key = read_policy(site_directory).mask_service_key
    if pinned_key not in (None, service_key) and not may_replace:
        raise ConfigurationError(
            f"{path} pins the key {pinned_key}; pass --replace only if the mask service's "
            "organization itself, not the federation's operator, has announced the new key"
        )
    signing_key = ensure_signing_key(site_directory)
    if pinned_key != service_key:
        set_policy_value(site_directory, "mask_service_key", service_key)
    return peer.name, signing_key


def set_policy_value(site_directory: Path, key: str, value: str | float | list[str]) -> None:
    """Set a top-level key of the policy file, and keep its other lines."""
    path = (site_directory / POLICY_FILE_NAME).resolve()  # it may be a link to a shared policy
    pattern = rf"""(?m)^[ \t]*["']?{key}\b.*\n?"""
    other_lines = re.sub(pattern, "", path.read_text("utf-8-sig"))
    write_file_durably(path, f"{key} = {json.dumps(value)}\n{other_lines}".encode())
    read_policy(site_directory)  # marks the policy as required
