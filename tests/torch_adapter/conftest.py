import pytest
import torch


@pytest.fixture(autouse=True)
def seed_torch():
    torch.set_num_threads(1)
    torch.manual_seed(0)
