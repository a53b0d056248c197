"""A loop leaves no module hook that Dynamo cannot trace."""

import contextlib

import torch

from blockfed.torch import join_federation
from tests.torch_adapter.step_model import TIMEOUT, StepModel


def test_strict_export_works_in_a_round(federation):
    loop = join_federation(model := StepModel(), federation.enroll_site(), timeout=TIMEOUT)
    with contextlib.closing(loop):
        next(loop)
        program = torch.export.export(model, (0,), strict=True)

    assert program.module()(0) == model(0)
