"""A closed `RankGroup` does not keep its process group alive until a garbage collection."""

import gc
import weakref

from torch import nn

from blockfed.torch.ranks import RankGroup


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
