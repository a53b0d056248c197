"""A finished loop does not keep its process group alive until a garbage collection."""

import gc
import weakref

import pytest
import torch._dynamo  # noqa: F401  # its first import keeps the frames of its callers
from torch import nn

from blockfed.torch.ranks import RankGroup
from tests.torch_adapter.step_model import StepModel, train_steps
from tests.torch_adapter.test_continuous import join_site


def test_rank_that_observes_inputs_has_no_reference_cycle(request):
    request.addfinalizer(gc.enable)
    gc.disable()
    ranks = RankGroup(nn.Linear(2, 2))
    ranks.is_owner = False
    ranks.observe_inputs({"weight": "trunk"}, lambda: None)
    ranks.close()
    reference = weakref.ref(ranks)

    del ranks

    assert reference() is None


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the last transfer references it")
def test_continuous_block_releases_its_module(federation, request):
    request.addfinalizer(gc.enable)
    gc.disable()
    with join_site(model := StepModel(), federation.enroll_site()) as site:
        train_steps(site, model, range(2))
    reference = weakref.ref(model)
    federation.commit_updates()

    del model, site

    assert reference() is None
