"""An invitation as one line of text: a short-lived credential, and where to use it."""

import base64
import zlib
from typing import Literal

from blockfed.client.connection import Connection
from blockfed.errors import ConfigurationError
from blockfed.model.record import Record

TOKEN_PREFIX = "blockfed1:"
MAX_TOKEN_BYTES = 64 << 10  # encoded or decoded


class Invitation(Record):
    format_version: Literal[1] = 1
    connection: Connection
    ca_pem: str  # the only authority that the site will trust
    credential_pem: str  # a key, and a certificate with the role `invitee`


def encode_token(invitation: Invitation) -> str:
    return TOKEN_PREFIX + base64.urlsafe_b64encode(zlib.compress(invitation.encode(), 9)).decode()


def decode_token(text: str) -> Invitation:
    """Invert `encode_token`. Whitespace is ignored, because mail programs wrap long lines."""
    if len(text) > MAX_TOKEN_BYTES:
        raise ConfigurationError(f"a token has at most {MAX_TOKEN_BYTES} characters")
    token = "".join(text.split())
    if not token.startswith(TOKEN_PREFIX):
        raise ConfigurationError(f"a token starts with {TOKEN_PREFIX!r}")
    decompressor = zlib.decompressobj()
    try:
        compressed = base64.urlsafe_b64decode(token.removeprefix(TOKEN_PREFIX))
        content = decompressor.decompress(compressed, MAX_TOKEN_BYTES)
        if decompressor.eof:  # only then has zlib verified its checksum
            return Invitation.decode(content)
    except (ValueError, zlib.error):
        pass
    raise ConfigurationError("the token is truncated or altered; copy the whole file again")
