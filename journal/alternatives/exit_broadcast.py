"""Times the broadcast with which two ranks agree that no exit is due."""

import tempfile
import time

import torch
from torch import distributed

from blockfed.torch.parallel.ranks import RankGroup

CALL_COUNT = 1000


def measure_broadcast(rank, directory):
    distributed.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=2)
    ranks = RankGroup(torch.nn.Linear(1, 1))
    for _ in range(3):
        started_at = time.process_time()
        for _ in range(CALL_COUNT):
            ranks.run_on_owner(lambda: None)
        print(f"rank {rank}: {(time.process_time() - started_at) / CALL_COUNT * 1e3:.3f} CPU ms")
    distributed.barrier()
    del ranks
    distributed.destroy_process_group()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        torch.multiprocessing.spawn(measure_broadcast, (directory,), nprocs=2)
