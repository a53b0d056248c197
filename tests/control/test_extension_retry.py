"""A repeated `model extend` succeeds only if its own content is committed."""

import numpy as np
import pytest

from blockfed import Client
from blockfed.errors import ConfigurationError
from blockfed.protocol.extension import EXTEND_MODEL
from blockfed.transport.leader import LeaderClient
from tests.control.harness import CONFIG, create_cluster
from tests.support import write_init_inputs

TIMEOUT = 60
NEW_BLOCKS = """
[[blocks]]
name = "head"
tensors = ["head"]

[[blocks]]
name = "adapter"
tensors = ["adapter"]

[[blocks]]
name = "local"
tensors = ["local"]
private = true
"""


def write_extension(directory, value, settings):
    directory.mkdir()
    tensors = {name: np.zeros(8, np.float32) for name in ("trunk", "xray", "adapter", "local")}
    config = CONFIG.format(leader_timeout_seconds=3) + NEW_BLOCKS + settings
    return write_init_inputs(directory, config, tensors | {"head": np.full(8, value, np.float32)})


@pytest.mark.parametrize(
    ("value", "settings", "expected_error"),
    [
        pytest.param(1, "", None, id="identical"),
        pytest.param(2, "", "version 1, with other initial values", id="other_values"),
        pytest.param(1, "[frozen]\nhead = true", "version 1, with other settings", id="frozen"),
    ],
)
def test_retry_is_compared_with_the_committed_attempt(
    tmp_path, monkeypatch, value, settings, expected_error
):
    call, requests = LeaderClient.call, []

    async def delay_first_commit(leader, endpoint, request, *arguments, **options):
        """The first command is interrupted, and its request commits during the second one."""
        if endpoint is EXTEND_MODEL:
            requests.append(request)
            if len(requests) == 1:
                raise RuntimeError("interrupted")
            await call(leader, endpoint, requests[0])
        return await call(leader, endpoint, request, *arguments, **options)

    with create_cluster(tmp_path, replica_count=1) as cluster:
        monkeypatch.setattr(LeaderClient, "call", delay_first_commit)
        with pytest.raises(RuntimeError, match="interrupted"):
            cluster.operator.extend_model(*write_extension(tmp_path / "first", 1, ""), TIMEOUT)
        paths = write_extension(tmp_path / "second", value, settings)

        if expected_error:
            with pytest.raises(ConfigurationError, match=expected_error):
                cluster.operator.extend_model(*paths, TIMEOUT)
        else:
            assert cluster.operator.extend_model(*paths, TIMEOUT) == 1

        with Client(cluster.enroll_site("site")) as client:
            version = client.fetch_version(timeout=TIMEOUT)
            assert (version.number, version.tensors["head"][0]) == (1, 1)
