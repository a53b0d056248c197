"""A manifest's JSON relative to its parent's, whose digests it mostly repeats.

The delta is base64 of zlib of the JSON, in which each digest that the parent has is replaced by a
NUL and its index among the parent's digests, relative to the previous reference. JSON has no NUL.
"""

import base64
import functools
import re
import zlib

from blockfed.model.capacity import MAX_RECORD_BYTES

DIGEST_PATTERN = re.compile(r'"[0-9a-f]{64}"')
REFERENCE_PATTERN = re.compile(r"\0(-?[0-9]{1,9})")
DIGEST_LENGTH = 66  # with its quotes


@functools.lru_cache(maxsize=2)  # of the latest version, and of the candidate
def encode_manifest_delta(manifest_json: str, parent_json: str) -> str:
    indexes = {digest: index for index, digest in enumerate(DIGEST_PATTERN.findall(parent_json))}
    last_index = 0

    def replace_digest(match: re.Match[str]) -> str:
        nonlocal last_index
        if (index := indexes.get(match[0])) is None:
            return match[0]
        offset, last_index = index - last_index, index
        return f"\0{offset}"

    content = DIGEST_PATTERN.sub(replace_digest, manifest_json).encode()
    return base64.b64encode(zlib.compress(content)).decode()


@functools.lru_cache(maxsize=1)  # one process may host many sites
def apply_manifest_delta(delta: str, parent_json: str) -> str:
    """Return the manifest's JSON. Raises `ValueError` for an invalid `delta`."""
    digests: list[str] = DIGEST_PATTERN.findall(parent_json)
    index, decompressor = 0, zlib.decompressobj()

    def replace_reference(match: re.Match[str]) -> str:
        nonlocal index
        index += int(match[1])
        return digests[index]

    try:
        content = decompressor.decompress(base64.b64decode(delta), MAX_RECORD_BYTES)
        size = len(content) + DIGEST_LENGTH * content.count(0)
        if not decompressor.eof or size > MAX_RECORD_BYTES:
            raise ValueError(f"it is truncated, or expands to over {MAX_RECORD_BYTES} bytes")
        return REFERENCE_PATTERN.sub(replace_reference, content.decode())
    except (IndexError, zlib.error) as error:
        raise ValueError(str(error)) from None
