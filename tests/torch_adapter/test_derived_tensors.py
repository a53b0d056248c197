"""Buffers that cannot be averaged, and quantized parameters that cannot be loaded."""

import copy

import pytest
import torch
from safetensors.torch import load_model
from torch import nn
from torch.ao.quantization import FakeQuantize, PerChannelMinMaxObserver, default_weight_fake_quant
from torch.testing import assert_close

from blockfed import Client, ConfigurationError
from blockfed.client.derived_buffers import recompute_arrays
from blockfed.testing import LocalCluster
from blockfed.torch import (
    join_continuously,
    join_federation,
    recompute_buffers,
    write_initial_model,
)
from tests.torch_adapter.models import copy_state
from tests.torch_adapter.test_federation import TIMEOUT, fetch_state

CONFIG = """
name = "derived"
rounds = { min_contributors = 1 }
cluster = { chunk_bytes = 65536 }
has_table.all = false
blocks = [{ name = "all", tensors = ["*"] }]
"""


@pytest.mark.parametrize(
    "normalize", [nn.utils.parametrizations.spectral_norm, nn.utils.spectral_norm]
)
@pytest.mark.parametrize("mean_length", [0, 0.5])
def test_spectral_norm_is_recomputed_from_the_weight(normalize, mean_length):
    layer = normalize(nn.Linear(16, 8, bias=False)).eval()
    for vector in layer.buffers():
        vector.mul_(mean_length)

    recompute_buffers(layer)

    spectral_norm = torch.linalg.matrix_norm(layer(torch.eye(16)), 2).item()
    assert spectral_norm == pytest.approx(1, abs=0.01)
    state = copy_state(layer)
    recompute_buffers(layer)
    assert_close(copy_state(layer), state, rtol=0, atol=0)


def export_mean(directory, initial_model, trained_models):
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(initial_model, paths[1], paths[0])
    with LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1) as cluster:
        for index, model in enumerate(trained_models):
            arrays = {name: value.numpy() for name, value in model.state_dict().items()}
            with Client(cluster.enroll_site(f"site-{index}")) as client:
                client.submit_update(client.fetch_version(), arrays, {"all": 1}, timeout=TIMEOUT)
        cluster.operator.export_version(directory / "export", cluster.close_round(TIMEOUT))
    return directory / "export"


def test_exported_file_has_the_singular_vectors_of_the_mean_weights(tmp_path):
    def create_model():
        """A transposed convolution has the same shapes, but another output axis."""
        return nn.Sequential(
            *(
                normalize(layer_type(6, 6, 3))
                for normalize in (nn.utils.parametrizations.spectral_norm, nn.utils.spectral_norm)
                for layer_type in (nn.Conv1d, nn.ConvTranspose1d)
            )
        )

    @torch.no_grad()
    def run_power_iterations(model):
        for _ in range(200):
            model.train()(inputs)
        return model.eval()

    inputs, model = torch.randn(4, 6, 8), create_model().eval()
    trained_models = [run_power_iterations(create_model()) for _ in range(2)]

    load_model(model, export_mean(tmp_path, model, trained_models))

    assert_close(model(inputs), run_power_iterations(model)(inputs), rtol=0.02, atol=0.002)


def test_exported_file_has_the_quantization_grids_of_the_observed_ranges(tmp_path, caplog):
    def create_model(inputs):
        options = {"dtype": torch.qint8, "qscheme": torch.per_channel_affine}
        per_channel = FakeQuantize(PerChannelMinMaxObserver, -128, 127, **options)
        model = nn.Sequential(FakeQuantize(), per_channel, default_weight_fake_quant())
        model(inputs)
        return model

    model, trained_model = create_model(torch.rand(4, 16)), create_model(torch.randn(4, 16))

    load_model(model, export_mean(tmp_path, model, [trained_model]))

    assert_close(model.state_dict(), trained_model.state_dict())
    assert "cannot be computed" not in caplog.text


def test_file_keeps_other_tensors_and_names_the_buffers_that_need_the_module(caplog):
    model = nn.Sequential(FakeQuantize(), nn.utils.parametrizations.spectral_norm(nn.Linear(4, 4)))
    state = model.state_dict() | {f"flow_{key}": torch.randn(4) for key in ("u", "v", "orig")}
    arrays = {name: value.numpy() for name, value in state.items()}

    assert all(array is arrays[name] for name, array in recompute_arrays(arrays, {}).items())
    assert "the buffers of '0' cannot be computed" in caplog.text


def test_quantization_grid_is_recomputed_from_the_observed_range():
    layer, inputs = FakeQuantize(), torch.randn(64)
    expected = layer(inputs)
    layer.disable_observer()
    layer.zero_point.zero_()

    recompute_buffers(layer)

    assert_close(layer(inputs), expected)


class Int8Linear(nn.Module):
    """Has the attributes and the state dict of bitsandbytes' `Linear8bitLt`."""

    def __init__(self, layer):
        super().__init__()
        scales = layer.weight.detach().abs().amax(dim=1)
        codes = (layer.weight.detach() * 127 / scales[:, None]).round().to(torch.int8)
        self.weight, self.bias = nn.Parameter(codes, requires_grad=False), copy.deepcopy(layer.bias)
        self.weight.SCB = scales

    def _save_to_state_dict(self, destination, prefix, keep_vars):
        super()._save_to_state_dict(destination, prefix, keep_vars)
        destination[f"{prefix}SCB"] = self.weight.SCB


def test_quantized_weight_is_neither_loaded_nor_changed(tmp_path, caplog):
    def create_model(layer):
        model = nn.Sequential(layer)
        model.register_buffer("call_count", torch.tensor(0))
        return model

    layer = nn.Linear(256, 128)  # spans several chunks
    paths = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(create_model(layer), paths[1], paths[0])
    model, other_model = (create_model(Int8Linear(x)) for x in (layer, nn.Linear(256, 128)))

    with LocalCluster(*paths, tmp_path / "cluster", replica_count=1, worker_count=1) as cluster:
        with pytest.raises(ConfigurationError, match=r"quantized tensors .*0\.weight"):
            next(join_federation(other_model, cluster.enroll_site("other"), timeout=TIMEOUT))
        with join_continuously(model, cluster.enroll_site("site"), {"all": 8}) as site:
            model[0].bias.data += 1
            model.call_count += 1
            site.finish_step()
        cluster.close_round(TIMEOUT)
        state = fetch_state(cluster.enroll_site("reader"))

    assert torch.equal(state["0.weight"], layer.weight)
    assert_close(state["0.bias"], layer.bias + 1)
    assert "call_count" in caplog.text
