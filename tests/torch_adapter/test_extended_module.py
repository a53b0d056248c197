"""A site's next job has the blocks that `model extend` appended while its last job ran."""

import torch
from safetensors.torch import load_file
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously
from blockfed.torch.boundaries.storage import PRIVATE_FILE_NAME
from tests.support import wait_until, write_init_inputs

CONFIG = """
name = "extended"
rounds = { min_contributors = 1 }
cluster = { batch_delay_seconds = 0.02 }
"""
TIMEOUT_SECONDS = 60


def write_inputs(directory, module):
    blocks = [
        f'[[blocks]]\nname = "{name}"\ntensors = ["{name}.*"]\n'
        f"private = {str(name == 'local').lower()}\n"
        for name in module
    ]
    tensors = {name: value.numpy() for name, value in module.state_dict().items()}
    return write_init_inputs(directory, CONFIG + "".join(blocks), tensors)


def run_job(module, site_directory):
    """Leave one accepted update, and the progress of one further step."""
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    options = {"steps_per_round": 1, "timeout": TIMEOUT_SECONDS}
    with join_continuously(module, site_directory, {"patients": 8}, **options) as site:
        for _ in range(2):
            optimizer.zero_grad()
            sum((layer(torch.eye(4)) - 5).square().mean() for layer in module.values()).backward()
            optimizer.step()
            site.finish_step(example_count=4)
            site.wait_for_upload()


def test_next_job_resumes_the_old_modules_progress_and_trains_the_new_blocks(tmp_path):
    module = nn.ModuleDict({"trunk": nn.Linear(4, 4)})
    with LocalCluster(*write_inputs(tmp_path, module), tmp_path, 1, 1) as cluster:
        cluster.operator.pause_rounds()  # no exit then waits for the next version
        run_job(module, site_directory := cluster.enroll_site("a"))
        module.update({"head": nn.Linear(4, 4), "local": nn.Linear(4, 4)})
        cluster.operator.extend_model(*write_inputs(tmp_path, module), TIMEOUT_SECONDS)

        for expected_blocks in ({"trunk"}, {"trunk", "head"}):  # first the update in flight
            run_job(module, site_directory)
            wait_until(
                lambda: cluster.operator.get_status().update_counts.get("accepted"), TIMEOUT_SECONDS
            )
            [update] = cluster.operator.get_record(cluster.close_round()).ledger.updates
            assert update.example_counts.keys() == expected_blocks
        assert load_file(site_directory / PRIVATE_FILE_NAME).keys() == {
            "local.weight",
            "local.bias",
        }
