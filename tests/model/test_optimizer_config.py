import pytest

from blockfed.errors import ConfigurationError
from blockfed.model.config import parse_config

ADAM_CONFIG = 'name = "f"\n[[blocks]]\nname = "fusion"\ntensors = ["*"]\noptimizer = "adam"\n'


def test_adam_needs_an_explicit_learning_rate():
    with pytest.raises(ConfigurationError, match=r"'fusion'.*needs a learning_rate"):
        parse_config(ADAM_CONFIG)

    assert parse_config(ADAM_CONFIG + "learning_rate = 1").blocks[0].learning_rate == 1
