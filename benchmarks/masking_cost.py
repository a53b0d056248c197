"""A site's CPU seconds per GB for a masked update, against Flower's SecAgg+. Needs `flwr`.

"masking" is all that secure aggregation adds: norms, range checks, fixed point, masks and the
envelope. Flower's figure is the same stage, without its keys. Both use one thread. The two
"encoding" rows also read and subtract the base, on the client's threads.
"""

import argparse
import os
import statistics
import tempfile
import time
from functools import partial
from importlib.metadata import version
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from flwr.common.secure_aggregation import ndarrays_arithmetic as arithmetic
from flwr.common.secure_aggregation.quantization import quantize
from flwr.common.secure_aggregation.secaggplus_utils import pseudo_rand_gen

from blockfed.client.version_cache import Version
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.protocol.sites import Declaration, MaskingParameters
from blockfed.security.envelopes import ensure_signing_key, get_public_key
from blockfed.site.privacy.masking import MaskingEncoder, UpdateMask
from blockfed.site.privacy.policy import POLICY_FILE_NAME
from blockfed.site.updates.delta import DeltaEncoder
from blockfed.storage.chunk_file import ChunkFile
from blockfed.transport.runtime import tune_process

CONFIG = parse_config('name = "cost"\nblocks = [{ name = "model", tensors = ["*"] }]')
TENSOR_HEADER = TensorHeader(dtype="F32", shape=(2**19,))  # one chunk
EXAMPLE_COUNTS = {"model": 1000}
NEIGHBOR_COUNTS = 2, 13  # the fewest that SecAgg+ allows, and all the others of 14 sites


def create_site(directory):
    service_key = get_public_key(X25519PrivateKey.generate())
    (directory / POLICY_FILE_NAME).write_text(f'mask_service_key = "{service_key}"')
    ensure_signing_key(directory)
    return MaskingParameters(
        site="site",
        service_key=service_key,
        latest_number=0,
        weight_multiplier=1,
        weight_limit=4096,
        weight_capacity=2**21,
        max_delta=1,
        max_buffer_value=1024,
    )


def encode_update(create_encoder, declaration):
    encoder = create_encoder()
    encoder.encode_chunks(lambda *_: None)
    assert not encoder.faults
    encoder.complete_declaration(declaration)


def mask_update(create_mask, layout, tensors, declaration):
    mask = create_mask()
    for chunk, values in zip(layout.chunks, tensors, strict=True):
        mask.mask_chunk(chunk, values, EXAMPLE_COUNTS[chunk.block])
    mask.attach_envelope(layout, declaration)


def mask_with_flower(tensors, neighbor_count):
    shapes = [tensor.shape for tensor in tensors]
    values = quantize(arithmetic.parameters_multiply(tensors, 0.5), 8.0, 2**22)
    for _ in range(1 + neighbor_count):
        mask = pseudo_rand_gen(os.urandom(32), 2**32, shapes)
        values = arithmetic.parameters_addition(values, mask)
    arithmetic.parameters_mod(values, 2**32)


def build_cases(directory, tensor_count):
    generator, names = np.random.default_rng(0), [f"layer{i}" for i in range(tensor_count)]
    layout = Layout(build_schema(CONFIG, dict.fromkeys(names, TENSOR_HEADER)))
    file, trained = ChunkFile.create_anonymous(directory), {}
    for chunk in layout.chunks:
        values, noise = 0.05 * generator.standard_normal((2, chunk.value_count), np.float32)
        file.write_chunk(chunk, memoryview(values.tobytes()))
        trained[chunk.slices[0].name] = values + 0.01 * noise
    base, parameters = Version(0, "0" * 64, {"model": 0}, {}, file), create_site(directory)
    declaration = Declaration(update_id="0" * 32, base=base.id, example_counts=EXAMPLE_COUNTS)
    arguments = layout, base, trained, EXAMPLE_COUNTS
    create_mask = partial(UpdateMask, directory, parameters, 0, "0" * 64)
    tensors = list(trained.values())
    encoders = {
        "masked encoding": lambda: MaskingEncoder(create_mask(), *arguments),
        "plaintext encoding": lambda: DeltaEncoder(*arguments),
    }
    cases = {"masking": partial(mask_update, create_mask, layout, tensors, declaration)}
    for count in NEIGHBOR_COUNTS:
        name = f"Flower {version('flwr')}, {count} neighbors"
        cases[name] = partial(mask_with_flower, tensors, count)
    return cases | {k: partial(encode_update, v, declaration) for k, v in encoders.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tensors", type=int, default=100, help="of 2 MiB each")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    tune_process()  # keeps freed arrays in the heap, which spares Flower its page faults
    gigabytes = options.tensors * 4 * TENSOR_HEADER.element_count / 1e9
    with tempfile.TemporaryDirectory() as directory:
        cases = build_cases(Path(directory), options.tensors)
        costs = {name: [] for name in cases}
        for _ in range(options.repeats):
            for name, run_case in cases.items():
                started_at = time.process_time()
                run_case()
                costs[name].append((time.process_time() - started_at) / gigabytes)
    for name, values in costs.items():
        median = statistics.median(values)
        ratio = median / statistics.median(costs["masking"])
        print(f"{name}: {median:.2f} ({min(values):.2f}-{max(values):.2f}) CPU s/GB, {ratio:.1f}x")


if __name__ == "__main__":
    main()
