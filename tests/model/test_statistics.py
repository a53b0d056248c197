import pytest

from blockfed.errors import ConfigurationError
from blockfed.model.config import parse_config
from blockfed.model.extension import build_extension
from blockfed.model.schema import TensorHeader, TensorKind, build_schema

HEADER = TensorHeader(dtype="F32", shape=(4,))


def build_config(model="", blocks='{ name = "all", tensors = ["*"] }'):
    return parse_config(f'name = "test"\nblocks = [{blocks}]\n[model]\n{model}')


@pytest.mark.parametrize(
    "names",
    [
        pytest.param(["norm/moving_mean:0", "norm/moving_variance:0"], id="keras"),
        pytest.param(["layers/batch_normalization_1/vars/3"], id="keras_numbered"),
        pytest.param(["batch_stats/SpectralNorm_0/sigma"], id="flax_linen"),
        pytest.param(["norm.mean.value", "norm.var.value"], id="flax_nnx"),
        pytest.param(["norm/~/mean_ema/hidden", "norm/~/var_ema/hidden"], id="haiku"),
        pytest.param(["norm._mean", "norm._variance"], id="paddle"),
        pytest.param(["batch_norm2d_0.w_2"], id="paddle_numbered"),
        pytest.param(["bn0_moving_var", "batchnorm0_running_var"], id="mxnet"),
        pytest.param(["norm.moving_variance"], id="mindspore"),
        pytest.param(["norm.running_std", "codebook.cluster_size"], id="pytorch"),
    ],
)
def test_statistics_need_a_declared_kind(names):
    headers = dict.fromkeys(names, HEADER)
    with pytest.raises(ConfigurationError, match=r"model\.buffers") as error:
        build_schema(build_config(), headers)

    assert all(repr(name) in str(error.value) for name in names)
    for kind in TensorKind:
        schema = build_schema(build_config(f"{kind}s = {names}"), headers)
        assert {tensor.kind for tensor in schema.tensors.values()} == {kind}


def test_similar_names_stay_parameters():
    names = ["fc_mean.weight", "fc_var.weight", "log_var", "pixel_mean", "ema_model.0.weight"]
    schema = build_schema(build_config(), dict.fromkeys(names, HEADER))
    assert {tensor.kind for tensor in schema.tensors.values()} == {TensorKind.PARAMETER}


def test_extension_needs_the_kinds_of_its_own_tensors_only():
    old_block, headers = '{ name = "a", tensors = ["a.*"] }', {"a.moving_mean": HEADER}
    schema = build_schema(build_config('parameters = ["*"]', old_block), headers)
    config = build_config(blocks=old_block + ', { name = "b", tensors = ["b.*"] }')

    extension = build_extension(schema, config.settings, config, headers | {"b.w": HEADER}, {})

    assert list(extension.tensors) == ["b.w"]
    with pytest.raises(ConfigurationError, match=r"tensors 'b\.moving_mean' are"):
        build_extension(schema, config.settings, config, {"b.moving_mean": HEADER}, {})
