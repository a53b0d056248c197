"""Dynamo cannot trace a loop's global module hooks. See docs/known-issues.md."""

import contextlib

import pytest
import torch
from torch._dynamo.exc import Unsupported

from blockfed.torch import join_federation
from tests.torch_adapter.conftest import federation, shared_federation  # noqa: F401
from tests.torch_adapter.step_model import TIMEOUT, StepModel


@pytest.mark.xfail(strict=True, raises=Unsupported, reason="docs/known-issues.md")
def test_strict_export_works_in_a_round(federation):  # noqa: F811
    loop = join_federation(model := StepModel(), federation.enroll_site(), timeout=TIMEOUT)
    with contextlib.closing(loop):
        next(loop)
        torch.export.export(model, (0,), strict=True)
