import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from blockfed import ConfigurationError
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.schema import TensorHeader, build_schema

BLOCK = '[[blocks]]\nname = "{}"\ntensors = {}\n'
ALL = BLOCK.format("all", '["*"]')
HEADERS = {name: TensorHeader(dtype="F32", shape=(2,)) for name in ("a.weight", "b.running_mean")}


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        pytest.param(
            f"[rounds]\nmin_contributers = 3\n{ALL}", "min_contributers: unknown key", id="key"
        ),
        pytest.param(f"[rounds]\nmin_contributors = 0\n{ALL}", "greater than 0", id="zero_k"),
        pytest.param(f"[rounds]\nmax_staleness = true\n{ALL}", "max_staleness", id="boolean"),
        pytest.param(f"[rounds]\nmax_norm_ratio = nan\n{ALL}", "max_norm_ratio", id="nan"),
        pytest.param(f"[modalities.mri]\n{ALL}", "no block needs.*mri", id="unused_modality"),
        pytest.param(ALL + ALL, "'all' is used 2 times", id="repeated_name"),
        pytest.param(ALL + "private = true", "every block is private", id="all_private"),
        pytest.param(BLOCK.format("a", '["a.*"]'), "in no block: 'b.running_mean'", id="no_block"),
        pytest.param(ALL + BLOCK.format("a", '["a.*"]'), "two blocks: 'all' and 'a'", id="overlap"),
        pytest.param(
            BLOCK.format("x", '["*", "c.*"]'), r"'c\.\*' of block 'x' matches no", id="pattern"
        ),
        pytest.param("", "blocks: Field required", id="no_blocks"),
    ],
)
def test_broken_configuration_names_the_cause(text, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        build_schema(parse_config(f'name = "x"\n{text}'), HEADERS)


def test_tensor_kinds():
    config = parse_config(f'name = "x"\n[model]\nconstants = ["mask"]\nbuffers = ["ema"]\n{ALL}')
    dtypes = {"w": "BF16", "n.running_var": "F32", "ema": "F32", "mask": "F64", "ids": "I64"}
    headers = {name: TensorHeader(dtype=dtype, shape=()) for name, dtype in dtypes.items()}

    kinds = [build_schema(config, headers).tensors[name].kind for name in dtypes]

    assert kinds == ["parameter", "buffer", "buffer", "constant", "constant"]


def test_float64_parameter_is_refused_rather_than_rounded():
    with pytest.raises(ConfigurationError, match="'w' has dtype float64"):
        build_schema(parse_config(f'name = "x"\n{ALL}'), {"w": TensorHeader(dtype="F64", shape=())})


def test_k_is_the_largest_of_the_blocks_modalities():
    modalities = "[modalities.a]\nmin_contributors = 2\n[modalities.b]\nmin_contributors = 7\n"
    blocks = "".join(
        BLOCK.format(f"n{index}", '["*"]') + f"modalities = {names}\n"
        for index, names in enumerate([[], ["a"], ["a", "b"], ["a", "c"]])
    )
    config = parse_config(f'name = "x"\n{modalities}{blocks}')

    assert [config.get_min_contributors(block) for block in config.blocks] == [3, 2, 7, 3]


@settings(derandomize=True, deadline=None)
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["F32", "F16", "I64", "BOOL"]), st.lists(st.integers(0, 20), max_size=2)
        ),
        min_size=1,
    )
)
def test_chunks_cover_every_element_exactly_once(tensors):
    headers = {
        f"t{i}": TensorHeader(dtype=dtype, shape=shape) for i, (dtype, shape) in enumerate(tensors)
    }
    config = parse_config(f'name = "x"\n[cluster]\nchunk_bytes = 512\n{ALL}')
    layout = Layout(build_schema(config, headers))
    content = np.zeros(layout.size, np.uint8)
    for chunk in layout.chunks:
        assert 0 < chunk.size <= 512
        values = content[chunk.byte_range].view(
            layout.view_tensor(content, chunk.slices[0].name).dtype
        )
        for piece in chunk.slices:
            values[piece.chunk_range] += np.arange(piece.start, piece.stop).astype(values.dtype)

    for name, header in headers.items():
        tensor = layout.view_tensor(content, name)
        expected = np.arange(header.element_count).astype(tensor.dtype).reshape(header.shape)
        assert np.array_equal(tensor, expected)
