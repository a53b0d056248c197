import numpy as np
import pytest
import torch

from blockfed.torch.stale_weights.sampling import (
    SAMPLED_ELEMENT_COUNT,
    ElementSampler,
    select_positions,
)


@pytest.mark.parametrize("shape", [(3, 5), (17, 241), (301, 299), (30_000, 17)])
def test_sample_is_a_copy_of_distinct_elements_in_any_layout(shape):
    values = torch.arange(np.prod(shape), dtype=torch.float32).view(shape)
    transposed_copy = values.T.contiguous().T
    sampler = ElementSampler([select_positions(values.shape, np.random.default_rng(0))])

    sample = sampler.read_values([values])
    values.zero_()

    assert len(sample.unique()) == len(sample) == min(values.numel(), SAMPLED_ELEMENT_COUNT)
    assert torch.equal(sample, sampler.read_values([transposed_copy]))


def test_sample_of_a_lookup_table_reaches_many_rows():
    row_indexes = torch.arange(30_000)[:, None].repeat(1, 32)
    sampler = ElementSampler([select_positions(row_indexes.shape, np.random.default_rng(0))])

    assert len(sampler.read_values([row_indexes]).unique()) > 0.9 * SAMPLED_ELEMENT_COUNT
