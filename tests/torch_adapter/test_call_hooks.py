"""The global forward hooks disturb neither a compilation nor a dispatch mode."""

import contextlib
import gc
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.nn.modules.module import _global_forward_hooks
from torch.utils._python_dispatch import TorchDispatchMode

from blockfed.torch import join_federation
from blockfed.torch.declarations.inputs import InputLog
from tests.torch_adapter.step_model import TIMEOUT, StepModel
from tests.torch_adapter.test_class_tokens import PatchEncoder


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


class OperatorLog(TorchDispatchMode):
    def __init__(self):
        super().__init__()
        self.operators = []

    def __torch_dispatch__(self, function, types, arguments=(), options=None):
        self.operators.append(function)
        return function(*arguments, **options or {})


@pytest.mark.parametrize("row_count", [1, 4])
@pytest.mark.parametrize("create_rows", [torch.zeros, torch.ones, torch.randn])
def test_dispatch_mode_sees_no_check_in_either_pass(create_rows, row_count):
    encoder, rows = PatchEncoder(0.2), create_rows(row_count, 8)
    encoder.stem.requires_grad_(False)

    def list_operators():
        encoder.zero_grad()
        with OperatorLog() as log:
            encoder.forward_features(rows).square().sum().backward()
        return log.operators

    expected = list_operators()
    with contextlib.closing(InputLog()) as input_log:
        input_log.observe_model(encoder, {id(x): "xray" for x in encoder.parameters()}, ["xray"])
        assert list_operators() == expected
        assert input_log.blocks["xray"].has_gradient
