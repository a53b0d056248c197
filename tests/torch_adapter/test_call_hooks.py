"""The global forward hooks are removed without failing a compilation that has traced them."""

import gc
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.nn.modules.module import _global_forward_hooks

from blockfed.torch import join_federation
from tests.torch_adapter.step_model import TIMEOUT, StepModel


@pytest.mark.parametrize("is_other_thread", [False, True])
def test_collection_of_an_abandoned_loop_fails_no_compilation(federation, is_other_thread):
    def collect_garbage(graph, _):
        cycles.clear()
        executor.submit(gc.collect).result() if is_other_thread else gc.collect()
        return graph

    hook_ids = set(_global_forward_hooks)
    cycles = [[join_federation(StepModel(), federation.enroll_site(), timeout=TIMEOUT)]]
    cycles[0].append(cycles[0])
    next(cycles[0][0])
    assert set(_global_forward_hooks) - hook_ids
    layer, rows = nn.Linear(4, 4), torch.randn(2, 4)
    with ThreadPoolExecutor(1) as executor:
        outputs = torch.compile(lambda x: layer(x), backend=collect_garbage)(rows)

    assert torch.equal(outputs, layer(rows))
    assert set(_global_forward_hooks) <= hook_ids
