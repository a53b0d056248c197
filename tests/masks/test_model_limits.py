"""`init` accepts a model for secure aggregation only if its updates can be accepted."""

import json

import numpy as np
import pytest

from blockfed import Client
from blockfed.model.capacity import MAX_MASKED_BLOCK_COUNT
from blockfed.protocol.limits import MAX_MESSAGE_VALUES, has_too_many_values
from blockfed.testing import LocalCluster
from tests.support import run_blockfed, write_init_inputs


def write_inputs(directory, block_count, variance):
    names = [f"{index:060}" for index in range(block_count)]
    config = 'name = "m"\n[secure_aggregation]\nenabled = true\n'
    config += "".join(f'[[blocks]]\nname = "{name}"\ntensors = ["{name}.*"]\n' for name in names)
    tensors = {
        f"{name}.{suffix}": np.full(2, value, np.float32)
        for name in names
        for suffix, value in (("weight", 0), ("running_var", variance))
    }
    return names, write_init_inputs(directory, config, tensors)


def test_update_of_750_blocks_with_buffers_is_accepted(tmp_path):
    names, inputs = write_inputs(tmp_path, 750, variance=1)
    with LocalCluster(*inputs, tmp_path, 1, 1) as cluster:
        sites = [cluster.enroll_site(name) for name in "abc"]
        with Client(sites[0]) as client:
            base = client.fetch_version(timeout=120)
            tensors = {name: values + 0.01 for name, values in base.tensors.items()}
            client.submit_update(base, tensors, dict.fromkeys(names, 10), timeout=120)
            assert cluster.operator.get_status(120).update_counts["accepted"] == 1
            client.close(persist=False)


@pytest.mark.parametrize(
    ("block_count", "variance", "message"),
    [(2, 2000, "max_buffer_value=1024"), (MAX_MASKED_BLOCK_COUNT + 1, 1, "merge blocks")],
)
def test_init_refuses_a_model_that_could_not_train(tmp_path, block_count, variance, message):
    _, inputs = write_inputs(tmp_path, block_count, variance)

    result = run_blockfed("init", *inputs, "--sites=3", cwd=tmp_path)

    assert result.returncode == 2
    assert message in result.stderr


@pytest.mark.parametrize(
    ("is_masked", "chunk_bytes", "is_refused"),
    [(True, 8 << 20, False), (True, (8 << 20) + 512, True), (False, 16 << 20, False)],
)
def test_init_refuses_masked_chunks_that_cannot_be_wide(
    tmp_path, is_masked, chunk_bytes, is_refused
):
    config = f'name = "m"\nsecure_aggregation.enabled = {json.dumps(is_masked)}\n'
    config += f'cluster.chunk_bytes = {chunk_bytes}\nblocks = [{{ name = "a", tensors = ["*"] }}]'
    inputs = write_init_inputs(tmp_path, config, {"weight": np.zeros(2, np.float32)})

    result = run_blockfed("init", *inputs, "--sites=3", cwd=tmp_path)

    assert result.returncode == 2 * is_refused, result.stderr
    assert (f"cluster.chunk_bytes={chunk_bytes}" in result.stderr) == is_refused


@pytest.mark.parametrize("text", ["", "\\", '"', '\\"', ","])
def test_a_string_is_one_value_and_hides_no_others(text):
    assert not has_too_many_values(json.dumps([text, "," * MAX_MESSAGE_VALUES]).encode())
    assert has_too_many_values(json.dumps([text, *range(MAX_MESSAGE_VALUES), text]).encode())
