"""Counts one site's TCP bytes in each direction, for real updates in each encoding.

    python -m benchmarks.wire_bytes CHECKPOINT_DIRECTORY [MODEL ... | lora]

The checkpoints are those of `lossless_uploads`. "lora" needs `peft`, and trains adapters on
DistilGPT2 in one block with the frozen model. The bytes include TLS, HTTP and the manifest.
"""

import argparse
import os
import shutil
import tempfile
from contextlib import closing, contextmanager
from pathlib import Path
from unittest import mock

import torch
import transformers
from safetensors.numpy import load_file

from benchmarks.lossless_uploads import CONFIG, MODEL_CLASSES, STEP_COUNTS, write_checkpoints
from blockfed import Client
from blockfed.codec import kernels
from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model
from tests.operations.proxy import Proxy

ENCODINGS = ("float32", "lossless", "int8", "int4", "ternary")


@contextmanager
def start_cluster(write_model):
    """Yield a cluster, and the proxy that this process's new clients use."""
    with tempfile.TemporaryDirectory(prefix="blockfed-wire-") as directory:
        config_path, model_path = Path(directory, "config.toml"), Path(directory, "0.safetensors")
        config_path.write_text(CONFIG)
        write_model(model_path, config_path)
        with (
            LocalCluster(config_path, model_path, directory, 1, 2, partitionable=False) as cluster,
            Proxy([node.address.port for node in cluster.nodes]) as proxy,
            mock.patch.dict(os.environ, proxy.environment),
        ):
            yield cluster, proxy


def set_encoding(cluster, encoding):
    cluster.operator.change_settings({"encodings.upload": encoding, "encodings.download": encoding})
    kernels.HAS_LOSSLESS_EXTENSION = encoding != "float32"


def measure_round(cluster, proxy, client, tensors):
    """Return the bytes sent by a submission, those received by the next fetch, and the digests."""
    base, sent_bytes = client.fetch_version(), proxy.sent_bytes
    submission = client.submit_update(base, tensors, {"all": 10_000})
    chunks = cluster.operator.get_record(cluster.close_round()).manifest.blocks["all"].chunks
    assert submission.wait().counted_blocks == ["all"]
    sent_bytes, received_bytes = proxy.sent_bytes - sent_bytes, proxy.received_bytes
    client.fetch_version()
    return sent_bytes, proxy.received_bytes - received_bytes, [chunk.digest for chunk in chunks]


def measure_model(name, directory):
    if not (directory / f"{max(STEP_COUNTS)}.safetensors").exists():
        write_checkpoints(name, directory)
    with (
        start_cluster(lambda path, _: shutil.copy(directory / path.name, path)) as (cluster, proxy),
        Client(cluster.enroll_site("site")) as client,
    ):
        for step_count in STEP_COUNTS:
            tensors, results = load_file(directory / f"{step_count}.safetensors"), {}
            for encoding in ENCODINGS:
                set_encoding(cluster, encoding)
                up, down, _ = results[encoding] = measure_round(cluster, proxy, client, tensors)
                cluster.operator.roll_back(0)
                print(
                    f"{name}, {step_count} steps, {encoding}:",
                    f"{up:,} bytes up ({results['float32'][0] / up:.3f}x),",
                    f"{down:,} down ({results['float32'][1] / down:.3f}x)",
                    flush=True,
                )
            assert results["lossless"][2] == results["float32"][2]


def measure_lora():
    import peft

    base_model = transformers.AutoModelForCausalLM.from_pretrained("distilbert/distilgpt2")
    model = peft.get_peft_model(base_model, peft.LoraConfig(r=4, fan_in_fan_out=True))
    adapters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer = torch.optim.AdamW(adapters, 1e-3)
    print(f"LoRA: {sum(parameter.nbytes for parameter in adapters):,} bytes of adapters")
    with (
        start_cluster(lambda *paths: write_initial_model(model, *paths)) as (cluster, proxy),
        closing(join_federation(model, cluster.enroll_site("site"))) as rounds,
    ):
        training_round = next(rounds)
        for encoding, next_encoding in zip(ENCODINGS, (*ENCODINGS[1:], "float32"), strict=True):
            set_encoding(cluster, encoding)
            for tokens in torch.randint(1000, (5, 2, 16)):
                model(tokens, labels=tokens).loss.backward()
                optimizer.step()
                optimizer.zero_grad()
            sent_bytes, received_bytes = proxy.sent_bytes, proxy.received_bytes
            submission = training_round.submit({"all": 10})
            cluster.close_round()
            assert submission.wait().counted_blocks == ["all"]
            cluster.operator.change_settings({"encodings.upload": next_encoding})
            training_round = next(rounds)
            up, down = proxy.sent_bytes - sent_bytes, proxy.received_bytes - received_bytes
            print(f"LoRA, {encoding}: {up:,} bytes up, {down:,} down", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkpoint_directory", type=Path)
    parser.add_argument("models", nargs="*", default=[*MODEL_CLASSES, "lora"])
    arguments = parser.parse_args()
    for name in arguments.models:
        if name == "lora":
            measure_lora()
        else:
            measure_model(name, arguments.checkpoint_directory / name)


if __name__ == "__main__":
    main()
