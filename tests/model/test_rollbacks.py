import random

import pytest

from blockfed.model.rollbacks import RollbackIndex


@pytest.mark.parametrize("seed", range(20))
def test_index_agrees_with_the_ancestors_of_each_version(seed):
    generator, index, ancestors = random.Random(seed), RollbackIndex(), [{0}]
    for number in range(1, 40):
        source = generator.randrange(number) if generator.random() < 0.3 else None
        ancestors.append(ancestors[number - 1 if source is None else source] | {number})
        index = index.add_version(number, source, range(number))

        assert {n for n in range(number + 1) if not index.is_discarded(n)} == ancestors[number]


def test_copies_of_a_restore_take_one_entry():
    index = RollbackIndex()
    for number in range(6, 1000):
        index = index.add_version(number, 5)

    assert index.sources == {999: 5}
