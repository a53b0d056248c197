"""The pinned schema admits a model extension, and `allowed_blocks` still applies to it."""

import numpy as np
import pytest

from blockfed import Client, DryRun, PolicyError
from blockfed.site.privacy.policy import DEFAULT_POLICY
from tests.privacy.egress.support import (
    CONFIG,
    TIMEOUT,
    build_model,
    read_records,
    shift_tensors,
    submit_update,
)
from tests.support import write_init_inputs


def test_running_site_sends_an_appended_block_only_if_allowed(cluster, site, tmp_path):
    config = CONFIG.replace("\n]", '\n{ name = "adapter", tensors = ["00.*"] },\n]')
    tensors = {name: tensor.numpy() for name, tensor in build_model().state_dict().items()}
    paths = write_init_inputs(tmp_path, config, tensors | {"00.weight": np.ones(9, np.float32)})
    with Client(site) as client:
        client.fetch_version(timeout=TIMEOUT)
        cluster.operator.extend_model(*paths, TIMEOUT)
        (site / "policy.toml").write_text('allowed_blocks = ["head"]')
        with pytest.raises(PolicyError, match="'adapter'"):
            submit_update(client, {"adapter": 9})
        (site / "policy.toml").write_text(DEFAULT_POLICY)

        base = (dry_run := DryRun(site)).open_version()
        preview = dry_run.preview_update(base, shift_tensors(base), {"adapter": 9})
        submit_update(client, {"adapter": 9})

    (record,) = read_records(site)
    assert (record.declaration, record.payload_digest) == (
        preview.declaration,
        preview.payload_digest,
    )
