import pytest
import torch

from blockfed import ConfigurationError
from blockfed.testing import LocalCluster

CONFIG = """
name = "tied"
blocks = [{ name = "shared", tensors = ["*.weight"] }]
model = { lookup_tables = ["PATTERN"] }
has_table.shared = false
"""


def create_cluster(directory, pattern):
    state = dict.fromkeys(["report.output.weight", "report.input.weight"], torch.zeros(300, 8))
    state |= {"codes.input.weight": torch.zeros(900, 8), "head.weight": torch.zeros(3)}
    config_path, model_path = directory / "federation.toml", directory / "model.pt"
    config_path.write_text(CONFIG.replace("PATTERN", pattern))
    torch.save(state, model_path)
    return LocalCluster(config_path, model_path, directory, 1, 1)


@pytest.mark.parametrize("pattern", ["*.input.weight", "report.input.weight"])
def test_pattern_that_matches_the_second_name_of_a_tie_declares_a_table(tmp_path, pattern):
    with create_cluster(tmp_path, pattern) as cluster:
        tensors = cluster.operator.fetch_layout(120).schema.tensors

    assert tensors["report.output.weight"].kind == "constant"


def test_extension_does_not_ignore_a_new_pattern_for_the_second_name_of_a_tie(tmp_path):
    config = CONFIG.replace("}]", '}, { name = "new", tensors = ["new"] }]')
    (config_path := tmp_path / "new.toml").write_text(config.replace("PATTERN", "*.input.weight"))
    torch.save({"new": torch.zeros(3)}, model_path := tmp_path / "new.pt")

    with (
        create_cluster(tmp_path, "codes.input.weight") as cluster,
        pytest.raises(ConfigurationError, match=r"'report\.output\.weight' changes its kind"),
    ):
        cluster.operator.extend_model(config_path, model_path, timeout=120)
