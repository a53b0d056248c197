"""The keyed BLAKE3 tags with which a site and the leader authenticate each other's messages."""

from blake3 import blake3

from blockfed.model.record import Digest
from blockfed.protocol.rpc import Peer

KEY_CONTEXT = "blockfed home worker tags 1"


def derive_master_key(secret: bytes, study_name: str) -> bytes:
    """`secret` must be unknown to workers."""
    return blake3(f"{study_name}\n".encode() + secret, derive_key_context=KEY_CONTEXT).digest()


def derive_site_key(master_key: bytes, peer: Peer) -> bytes:
    """The key covers all that a worker asserts about `peer`."""
    fields = (peer.role.value, peer.name, peer.credential_id, peer.key_id, peer.expires_at)
    identity = repr((*fields, peer.release, peer.protocol_version, peer.access))
    return blake3(identity.encode(), key=master_key).digest()


def compute_request_tag(key: bytes, call_id: str, path: str, message_json: str) -> Digest:
    return blake3(f"request\n{call_id}\n{path}\n{message_json}".encode(), key=key).hexdigest()


def compute_reply_tag(
    key: bytes, request_tag: Digest, shared_digest: str, message_json: str
) -> Digest:
    """`shared_digest` is that of the reply's `shared_json`, and empty without one."""
    content = f"reply\n{request_tag}\n{shared_digest}\n{message_json}"
    return blake3(content.encode(), key=key).hexdigest()
