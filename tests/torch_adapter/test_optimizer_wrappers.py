"""Wrappers that keep their copy of the weights outside `optimizer.state[parameter]`."""

import pytest
import torch
from torch.testing import assert_close

from tests.torch_adapter.test_weight_copies import Site


class RescalingWrapper(torch.optim.Optimizer):
    """Scales the distance from a reference, as Mechanic and TRAC do. It calls no global hook."""

    def __init__(self, optimizer):
        self.optimizer = optimizer
        self.pairs = [(x, x.detach().clone()) for x in self.param_groups[0]["params"]]

    @property
    def param_groups(self):
        return self.optimizer.param_groups

    @torch.no_grad()
    def step(self):
        self.optimizer.step()
        for parameter, reference in self.pairs:
            parameter.lerp_(reference, -0.1)


LAYOUTS = {
    "lookahead": lambda pairs: {"state": {x: {"slow_params": copy} for x, copy in pairs}},
    "trac": lambda pairs: {"state": {"trac": {"step": 0, **dict(pairs)}}},
    "mechanic": lambda pairs: {"state": {"_mechanic": {x: {"ref": copy} for x, copy in pairs}}},
    "unknown": lambda pairs: {
        "state": {"anchors": dict(pairs), "aliases": {x: x.data for x, _ in pairs}}
    },
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_reference_of_a_wrapper_follows_each_load(layout):
    site = Site(is_continuous=False)
    optimizer = RescalingWrapper(torch.optim.SGD(site.model.parameters(), lr=1e-5))
    vars(optimizer).update(LAYOUTS[layout](optimizer.pairs))
    for _ in range(3):
        expected = site.load_version()
        site.train(optimizer, 7)
        site.verify()
        assert_close(site.copy_state(), expected, atol=1e-3, rtol=0)
