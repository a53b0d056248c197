import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.testing import assert_close

from blockfed.torch import write_initial_model
from blockfed.torch.declarations.declaration import BlockSelector
from blockfed.torch.module.binding import ModelBinding
from blockfed.torch.optim.step_counter import StepCounter
from blockfed.torch.tensors.arrays import convert_to_tensor
from tests.torch_adapter.architectures import ENCODER_CONFIG, Perceptron
from tests.torch_adapter.models import make_version

opacus = pytest.importorskip("opacus")


@pytest.mark.filterwarnings("ignore:Full backward hook")
def test_wrapped_module_is_loaded_and_its_private_steps_are_declared():
    initial_state = Perceptron().state_dict()
    schema, base = make_version(initial_state, ENCODER_CONFIG)
    model, selector = Perceptron(), BlockSelector()
    wrapper = opacus.GradSampleModule(model)
    optimizer = opacus.optimizers.DPOptimizer(
        torch.optim.SGD(wrapper.parameters(), lr=0.1),
        noise_multiplier=1.0,
        max_grad_norm=1.0,
        expected_batch_size=16,
    )
    binding, step_counter = ModelBinding(wrapper, schema, ["xray"]), StepCounter(wrapper)

    binding.load_version(base)
    assert_close(model.state_dict(), initial_state)
    selector.start_round(binding)
    for _ in range(3):
        wrapper(torch.randn(16, 6)).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad()
    selection = selector.select_blocks(
        binding, lambda name: convert_to_tensor(base[name]), {"encoder": 48}
    )

    assert selection.example_counts == {"encoder": 48}
    assert step_counter.step_count == 3


def test_initial_model_loses_the_prefix_of_the_wrapper_only(tmp_path):
    model = nn.ModuleDict({"_module": nn.Linear(2, 2), "head": nn.Linear(2, 2)})
    model_path = tmp_path / "model.safetensors"

    write_initial_model(opacus.GradSampleModule(model), model_path, tmp_path / "federation.toml")

    assert_close(load_file(model_path), dict(model.state_dict()))
