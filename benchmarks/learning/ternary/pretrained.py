"""Fine-tunes DistilGPT2 (Hugging Face, Apache 2.0) at three sites through a local cluster.

Every parameter trains but the lookup tables, which are constants by default. Prints each round's
held-out loss and one site's mean TCP bytes, which include TLS, HTTP and the manifest.

    python -m benchmarks.learning.ternary.pretrained ternary
"""

import argparse
import json
import os
import re
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path
from unittest import mock

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.learning.ternary.corpus import HELD_OUT_INTERVAL, read_sources
from benchmarks.learning.ternary.language_model import sample_rows
from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model
from tests.operations.proxy import Proxy

MODEL_NAME = "distilbert/distilgpt2"
PACKAGE_NAMES = ("networkx", "sklearn", "sympy")
FILE_COUNT, STEP_COUNT, BATCH_SIZE, HELD_OUT_ROW_COUNT = 64, 8, 2, 8
CONFIG = """
name = "distilgpt2"
rounds = { duration_seconds = 86400, min_table_examples = 0 }  # the text is public
encodings = { upload = "ENCODING", download = "ENCODING" }
blocks = [{ name = "all", tensors = ["*"] }]
"""


def load_streams(package_name: str) -> list[torch.Tensor]:
    """Return the training tokens and the held-out tokens."""
    tokenizer = AutoTokenizer.from_pretrained(MODEL_NAME)
    texts = [re.sub(" +", " ", text[:8000]) for text in read_sources(package_name)[:FILE_COUNT]]
    held_out = texts[::HELD_OUT_INTERVAL]
    del texts[::HELD_OUT_INTERVAL]
    return [
        torch.tensor(tokenizer.encode("\n".join(part), verbose=False)) for part in (texts, held_out)
    ]


def train_federation(stack: ExitStack, encoding: str, round_count: int, seed: int) -> None:
    streams = [load_streams(name) for name in PACKAGE_NAMES]
    held_out = torch.cat(
        [sample_rows(tokens, HELD_OUT_ROW_COUNT, 0, "cpu") for _, tokens in streams]
    )
    models = [AutoModelForCausalLM.from_pretrained(MODEL_NAME) for _ in streams]
    optimizers = [torch.optim.AdamW(model.parameters(), 5e-5, fused=True) for model in models]
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG.replace("ENCODING", encoding))
    write_initial_model(models[0], model_path, config_path)
    cluster = stack.enter_context(
        LocalCluster(config_path, model_path, directory, 1, 2, partitionable=False)
    )
    cluster.operator.change_settings({"retention.recent_versions": 2})
    site_directories = [cluster.enroll_site(name) for name in PACKAGE_NAMES]
    proxy = stack.enter_context(Proxy([node.address.port for node in cluster.nodes]))
    stack.enter_context(mock.patch.dict(os.environ, proxy.environment))
    loops = [
        stack.enter_context(closing(join_federation(model, site_directory)))
        for model, site_directory in zip(models, site_directories, strict=True)
    ]
    sent_bytes = received_bytes = 0
    for number, training_rounds in enumerate(zip(*loops, strict=True)):
        with torch.no_grad():
            losses = [models[0].eval()(rows, labels=rows).loss for rows in held_out.split(4)]
        result = {
            "version": number,
            "loss": round(float(torch.stack(losses).mean()), 4),
            "upload_bytes": (proxy.sent_bytes - sent_bytes) // len(models),
            "download_bytes": (proxy.received_bytes - received_bytes) // len(models),
        }
        print(json.dumps(result), flush=True)
        if number == round_count:
            return
        sent_bytes, received_bytes = proxy.sent_bytes, proxy.received_bytes
        for index, training_round in enumerate(training_rounds):
            torch.manual_seed(batch_seed := 10_000 * seed + 10 * number + index)
            rows = sample_rows(streams[index][0], STEP_COUNT * BATCH_SIZE, batch_seed, "cpu")
            for batch in rows.split(BATCH_SIZE):
                models[index].train()(batch, labels=batch).loss.backward()
                optimizers[index].step()
                optimizers[index].zero_grad()
            training_round.submit({"all": 1000})
        cluster.close_round(None)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("encoding", choices=["lossless", "int8", "int4", "ternary"])
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    with ExitStack() as stack:
        train_federation(stack, options.encoding, options.rounds, options.seed)


if __name__ == "__main__":
    main()
