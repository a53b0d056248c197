import pytest
import torch


@pytest.fixture(autouse=True)
def _use_one_thread():
    """On a busy machine, a thread pool makes these tiny operations many times slower."""
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(thread_count)
