import pytest
import torch
from safetensors.torch import load_file, load_model
from torch import nn
from torch.testing import assert_close

from blockfed.errors import ConfigurationError
from blockfed.model.config import parse_config
from blockfed.torch import write_initial_model
from blockfed.torch.boundaries import storage
from blockfed.torch.boundaries.storage import PrivateStore
from tests.torch_adapter.models import CONFIG, SPLIT_TIE_CONFIG, MultimodalModel, TiedModel


def write_draft(model, directory):
    write_initial_model(model, directory / "model.safetensors", directory / "federation.toml")
    return parse_config((directory / "federation.toml").read_text())


def test_draft_has_one_block_per_submodule_and_no_wrapper_prefix(tmp_path):
    model = MultimodalModel().to(torch.bfloat16)
    expected_state = model.state_dict()
    model.encoders["xray"] = torch.compile(model.encoders["xray"])

    config = write_draft(nn.DataParallel(model), tmp_path)

    expected_patterns = [block.tensors for block in parse_config(CONFIG).blocks]
    assert [block.tensors for block in config.blocks] == expected_patterns
    assert config.blocks[0].name == "encoders.report"
    assert_close(load_file(tmp_path / "model.safetensors"), expected_state)


@pytest.mark.parametrize("mask_value", [-torch.inf, torch.finfo(torch.float32).min])
def test_draft_classifies_buffers(tmp_path, mask_value):
    model = nn.BatchNorm1d(2)
    model.register_buffer("average[0]", torch.zeros(2))
    model.register_buffer("mask", torch.tensor([0, mask_value]))

    config = write_draft(model, tmp_path)

    assert (config.model.buffers, config.model.constants) == (("average[[]0]",), ("mask",))


def test_draft_merges_tied_submodules_and_stores_the_tie_once(tmp_path):
    source, model = TiedModel(), TiedModel()

    config = write_draft(source, tmp_path)
    load_model(model, tmp_path / "model.safetensors", strict=True)

    blocks = {block.name: block.tensors for block in config.blocks}
    assert blocks == {"embedding": ("embedding.*", "output.*"), "hidden": ("hidden.*",)}
    assert "output.weight" not in load_file(tmp_path / "model.safetensors")
    assert_close(model.state_dict(), source.state_dict())


def test_existing_config_with_a_tie_across_blocks_writes_nothing(tmp_path):
    (tmp_path / "federation.toml").write_text(SPLIT_TIE_CONFIG)

    with pytest.raises(ConfigurationError) as error:
        write_draft(TiedModel(), tmp_path)

    assert "'embedding.weight' in 'body' and 'output.weight' in 'head'" in str(error.value)
    assert [path.read_text() for path in tmp_path.iterdir()] == [SPLIT_TIE_CONFIG]


def test_private_tensors_survive_a_restart(tmp_path):
    source, model = TiedModel(), TiedModel()
    source.hidden.weight = nn.Parameter(torch.randn(4, 4).t())

    PrivateStore(tmp_path).save_tensors(source.state_dict())
    PrivateStore(tmp_path).restore_tensors(model.state_dict())

    assert_close(model.state_dict(), source.state_dict())


def test_save_keeps_tensors_that_the_model_omits(tmp_path):
    store = PrivateStore(tmp_path)
    store.save_tensors({"first": torch.ones(1), "second": torch.ones(1)})

    store.save_tensors({"first": torch.zeros(1)})

    assert_close(load_file(store.path), {"first": torch.zeros(1), "second": torch.ones(1)})


def test_failed_save_keeps_the_previous_file(tmp_path, monkeypatch):
    def write_partially(tensors, path, metadata):
        path.write_bytes(b"partial")
        raise OSError("disk full")

    store = PrivateStore(tmp_path)
    store.save_tensors({"weight": torch.ones(1)})
    monkeypatch.setattr(storage, "save_file", write_partially)

    with pytest.raises(OSError, match="disk full"):
        store.save_tensors({"weight": torch.zeros(1)})

    assert set(tmp_path.iterdir()) == {store.path, store.path.with_suffix(".lock")}
    assert_close(load_file(store.path), {"weight": torch.ones(1)})


def test_diverged_private_tensors_are_restored_instead_of_saved(tmp_path):
    store = PrivateStore(tmp_path)
    expected_tensors = {"weight": torch.ones(1), "bias": torch.ones(1)}
    store.save_tensors(expected_tensors)
    tensors = {"weight": torch.tensor([torch.nan]), "bias": torch.zeros(1)}

    store.save_tensors(tensors)

    assert_close(tensors, expected_tensors)
    assert_close(load_file(store.path), expected_tensors)


def test_private_file_with_another_shape_or_no_header_is_an_error(tmp_path):
    store = PrivateStore(tmp_path)
    store.save_tensors({"weight": torch.ones(1)})

    with pytest.raises(ConfigurationError, match="'weight' have other shapes"):
        store.restore_tensors({"weight": torch.ones(2)})
    store.path.write_bytes(b"damaged")
    with pytest.raises(ConfigurationError, match="cannot read"):
        store.restore_tensors({"weight": torch.ones(1)})


VALUES, SPECTRUM = torch.arange(12.0), torch.tensor([1 + 2j])


@pytest.mark.parametrize(
    "tensors",
    [
        pytest.param({"whole": VALUES, "part": VALUES[2:8]}, id="overlapping_views"),
        pytest.param({"kernel": SPECTRUM.conj()}, id="conjugate_view"),
        pytest.param({"kernel": SPECTRUM.conj().imag}, id="negative_view"),
    ],
)
def test_saved_views_keep_their_values(tmp_path, tensors):
    storage.save_tensors(tmp_path / "views.safetensors", tensors)

    assert_close(load_file(tmp_path / "views.safetensors"), tensors)


def test_sparse_buffer_is_an_error_that_names_it(tmp_path):
    model = nn.Linear(2, 2)
    model.register_buffer("adjacency", torch.eye(2).to_sparse())

    with pytest.raises(ConfigurationError, match="'adjacency' are sparse"):
        write_draft(model, tmp_path)


def test_existing_configuration_may_have_a_byte_order_mark(tmp_path):
    config_path, model_path = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    config_path.write_text('name = "a"\nblocks = [{name = "b", tensors = ["*"]}]', "utf-8-sig")

    write_initial_model(nn.Linear(2, 2), model_path, config_path)

    assert model_path.exists()
