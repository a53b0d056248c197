import subprocess
import sys

import pytest
import torch
from safetensors.torch import load_file
from torch.testing import assert_close

from blockfed.torch import join_federation
from tests.support import wait_until
from tests.torch_adapter.models import MultimodalModel, get_shared_state, make_inputs, train_model
from tests.torch_adapter.test_federation import COUNTS, TIMEOUT, fetch_state, select_floats


@pytest.mark.parametrize("has_failed_submit", [False, True])
def test_training_without_submit_is_saved_for_the_submit_command(
    cluster, enroll_site, caplog, has_failed_submit
):
    model, site_directory = MultimodalModel(), enroll_site()
    path = site_directory / "unsubmitted.safetensors"

    for training_round in join_federation(model, site_directory, round_count=1, timeout=TIMEOUT):
        train_model(model)
        trained_state = get_shared_state(model)
        if has_failed_submit:
            with pytest.raises(ValueError, match="unknown keys"):
                training_round.submit({"x-ray": 16})

    assert_close(load_file(path), trained_state, rtol=0, atol=0)
    assert path.stat().st_mode & 0o777 == 0o600
    assert "'encoder.xray'" in caplog.text
    assert str(path) in caplog.text

    def has_accepted_update():
        return cluster.operator.get_status(TIMEOUT).update_counts.get("accepted")

    cluster.close_round(timeout=TIMEOUT)  # commits any update of an earlier test
    command = [sys.executable, "-m", "blockfed", "submit", site_directory, path]
    with subprocess.Popen([*command, "--count=report=16", "--count=xray=16"]) as process:
        wait_until(lambda: process.poll() is not None or has_accepted_update(), TIMEOUT)
        cluster.close_round(timeout=TIMEOUT)

    assert process.returncode == 0
    assert_close(select_floats(fetch_state(site_directory)), select_floats(trained_state))


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_evaluation_in_train_mode_writes_no_file(enroll_site, dtype):
    model, site_directory = MultimodalModel().to(dtype), enroll_site()

    for _ in join_federation(model, site_directory, round_count=1, timeout=TIMEOUT):
        model(make_inputs(dtype=dtype))

    assert not list(site_directory.glob("unsubmitted*"))


def test_submit_without_a_declared_block_writes_no_file(enroll_site):
    model, site_directory = MultimodalModel(), enroll_site()

    for training_round in join_federation(model, site_directory, round_count=1, timeout=TIMEOUT):
        train_model(model)
        assert training_round.submit(dict.fromkeys(COUNTS, 0)) is None

    assert not list(site_directory.glob("unsubmitted*"))
