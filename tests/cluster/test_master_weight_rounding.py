"""The rounding error of master weights that were copied from a bfloat16 module is not committed."""

import numpy as np
import pytest
from ml_dtypes import bfloat16
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.cli.exchange import BaseDtype, submit_update
from blockfed.site.client import Submission
from blockfed.testing import LocalCluster
from tests.cluster.federation import TIMEOUT
from tests.support import run_blockfed

CONFIG = """
name = "masters"
rounds = { duration_seconds = 3600, min_contributors = 1 }
blocks = [
    { name = "report", tensors = ["report"], modalities = ["report"] },
    { name = "xray", tensors = ["xray"], modalities = ["xray"] },
]
"""
COUNTS = {"report": 100, "xray": 100}
SIZE = 2000


@pytest.mark.parametrize(
    ("interface", "step_size"),
    [("client", 1e-4), ("in_place", 1e-4), ("file", 1e-4), ("option", 0.02)],
)
def test_version_has_only_the_training(tmp_path, monkeypatch, interface, step_size):
    generator = np.random.default_rng(0)
    initial = {name: generator.normal(1, 0.1, SIZE).astype("f4") for name in COUNTS}
    step = generator.normal(0, step_size, SIZE).astype("f4")
    masters = {name: x.astype(bfloat16).astype("f4") for name, x in initial.items()}
    masters["report"] += step
    if interface in ("file", "option"):
        masters["xray"] *= np.float32(1 - 1e-5)  # only weight decay, so it is not declared
    paths = [tmp_path / f"{name}.safetensors" for name in ("model", "base", "trained")]
    (config_path := tmp_path / "federation.toml").write_text(CONFIG)
    save_file(initial, paths[0])

    with (
        LocalCluster(config_path, paths[0], tmp_path / "cluster", 1, 1) as cluster,
        Client(cluster.enroll_site("site", list(COUNTS))) as client,
    ):

        def wait_for_outcome(submission, _timeout=None, wait=Submission.wait):
            cluster.close_round(TIMEOUT)
            return wait(submission, TIMEOUT)

        if interface in ("client", "in_place"):
            base = client.fetch_version(timeout=TIMEOUT)
            for name in masters if interface == "in_place" else ():
                base.tensors[name][:] = masters[name]
            wait_for_outcome(client.submit_update(base, masters, COUNTS, timeout=TIMEOUT))
        else:
            monkeypatch.setattr(Submission, "wait", wait_for_outcome)
            run_blockfed("fetch", client.directory, "-o", paths[1], check=True)
            save_file(masters, paths[2])
            dtype = BaseDtype.BF16 if interface == "option" else None
            counts = [f"{name}={count}" for name, count in COUNTS.items()]
            submit_update(client.directory, paths[2], counts, paths[1], dtype, timeout=TIMEOUT)
        tensors = client.fetch_version(1, timeout=TIMEOUT).tensors

    np.testing.assert_allclose(tensors["report"] - initial["report"], step, atol=5e-7, rtol=0)
    assert np.array_equal(tensors["xray"], initial["xray"])
