"""DeepSpeed ZeRO on two CPU ranks, each of which holds half of the master weights."""

import os
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest
import torch
from torch import distributed

from blockfed import Client
from blockfed.torch import join_continuously
from blockfed.torch.optim.optimizers import find_master_parameters
from tests.torch_adapter.step_model import COUNTS, ELEMENT_COUNT, TIMEOUT, StepFederation, StepModel

RANK_COUNT = 2
PEER_VALUES = torch.arange(ELEMENT_COUNT) % 61.0


def run_rank(directory, site_directory, stage):
    import deepspeed

    rank, model = int(os.environ["RANK"]), StepModel()
    distributed.init_process_group(
        "gloo", f"file://{directory}/store", rank=rank, world_size=RANK_COUNT
    )
    config = {
        "train_micro_batch_size_per_gpu": 1,
        "zero_optimization": {"stage": int(stage), "reduce_bucket_size": 1 << 16},
        "zero_allow_untested_optimizer": True,
        "gradient_clipping": 0,
        "bf16": {"enabled": True},
    }
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    engine, *_ = deepspeed.initialize(model=model, optimizer=optimizer, config=config)
    with join_continuously(engine, site_directory, COUNTS, timeout=TIMEOUT) as site:
        [partition] = optimizer.param_groups[0]["params"]
        trained_ids = set(map(id, find_master_parameters(model)[id(partition)]))
        assert trained_ids == set(map(id, model.parameters()))
        engine.backward(engine(rank))
        engine.step()
        site.finish_step()


@pytest.mark.skipif(not find_spec("deepspeed"), reason="needs deepspeed")
@pytest.mark.parametrize("stage", ["1", "2"])
def test_master_weights_of_every_rank_follow_a_load(tmp_path, stage):
    with StepFederation(tmp_path) as federation:
        with Client(federation.enroll_site()) as peer:
            base = peer.fetch_version(timeout=TIMEOUT)
            peer.submit_update(base, {"common": PEER_VALUES.numpy()}, {"common": 1})
            federation.commit_updates()
        command = [sys.executable, "-m", __name__, tmp_path, federation.enroll_site(), stage]
        environment = os.environ | {"WORLD_SIZE": str(RANK_COUNT), "DS_ACCELERATOR": "cpu"}
        processes = []
        for rank in map(str, range(RANK_COUNT)):
            environment |= {"RANK": rank, "LOCAL_RANK": rank}
            processes.append(
                subprocess.Popen(command, cwd=Path(__file__).parents[2], env=environment)
            )
            federation.callback(processes[-1].kill)
        assert [process.wait(3 * TIMEOUT) for process in processes] == [0, 0]
        federation.commit_updates()
        values = torch.from_numpy(federation.fetch_version().tensors["common"])

    assert (values - PEER_VALUES).tolist() == [0.5, 0.5] + [0] * (ELEMENT_COUNT - 2)


if __name__ == "__main__":
    run_rank(*sys.argv[1:])
