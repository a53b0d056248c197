import torch

from blockfed.testing import LocalCluster

CONFIG = """
name = "tied"
blocks = [{ name = "shared", tensors = ["*"] }]
model = { lookup_tables = ["*.input.weight"] }
"""


def test_pattern_that_matches_the_second_name_of_a_tie_declares_a_table(tmp_path):
    state = dict.fromkeys(["report.output.weight", "report.input.weight"], torch.zeros(300, 8))
    state |= {"codes.input.weight": torch.zeros(900, 8), "head": torch.zeros(3)}
    config_path, model_path = tmp_path / "federation.toml", tmp_path / "model.pt"
    config_path.write_text(CONFIG)
    torch.save(state, model_path)

    with LocalCluster(config_path, model_path, tmp_path, 1, 1) as cluster:
        tensors = cluster.operator.fetch_layout(120).schema.tensors

    assert tensors["report.output.weight"].kind == "constant"
