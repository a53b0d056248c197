import base64
import textwrap
import zlib

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from blockfed.client.token import TOKEN_PREFIX, decode_token, encode_token
from blockfed.errors import ConfigurationError
from tests.operations.fuzz_targets import INVITATION, TARGETS

FRAGMENTS = [
    *(b"\r\n", b"\0", b"\xff" * 4, b'"', b",", b"-1", b"1e999", b"NaN", b"null", b"\\ud800"),
    *(b"9" * 5000, b"[" * 5000, b"{a=" * 2000),
]
# Each edit is a position, a count of bytes to delete there, and the bytes to insert.
EDITS = st.tuples(
    st.integers(0, 500), st.integers(0, 4), st.binary(max_size=4) | st.sampled_from(FRAGMENTS)
)


@pytest.mark.parametrize("name", TARGETS)
def test_seeds_are_valid(name):
    target, seeds = TARGETS[name]

    assert all(target(seed) is not None for seed in seeds)


@pytest.mark.parametrize("name", TARGETS)
@settings(
    derandomize=True,
    database=None,
    deadline=None,
    max_examples=300,
    suppress_health_check=[HealthCheck.too_slow],
)
@given(seed_index=st.integers(0, 5), edits=st.lists(EDITS, min_size=1, max_size=3))
def test_mutated_input_raises_only_the_documented_error(name, seed_index, edits):
    target, seeds = TARGETS[name]
    content = bytearray(seeds[seed_index % len(seeds)])
    for position, deleted_count, inserted in edits:
        start = position % len(content)
        content[start : start + deleted_count] = inserted

    target(bytes(content))


@pytest.mark.parametrize("value", [b"9" * 5000, b"[" * 5000])
def test_configuration_past_the_limits_of_its_parser_is_refused(value):
    assert TARGETS["config"][0](b"name = " + value) is None


def test_token_survives_line_wrapping_and_no_truncation():
    token = encode_token(INVITATION)

    assert decode_token("\r\n ".join(textwrap.wrap(token, 20))) == INVITATION
    for length in range(len(token.rstrip("="))):
        with pytest.raises(ConfigurationError):
            decode_token(token[:length])


def test_token_that_expands_past_the_limit_is_refused():
    payload = zlib.compress(INVITATION.encode().ljust(1 << 20))

    with pytest.raises(ConfigurationError, match="truncated or altered"):
        decode_token(TOKEN_PREFIX + base64.urlsafe_b64encode(payload).decode())
