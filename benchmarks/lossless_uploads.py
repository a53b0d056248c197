"""Submits real AdamW updates of pretrained models as float32 and as lossless, alternately.

    python -m benchmarks.lossless_uploads CHECKPOINT_DIRECTORY [MODEL ...]

It needs `transformers`. Each model is fine-tuned once, on Python's help text. Lookup tables are
constants, as in any new federation, so their unchanged rows do not raise the ratio.
"""

import argparse
import shutil
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from pydoc_data.topics import topics

import torch
import transformers
from safetensors.numpy import load_file
from safetensors.torch import save_file

from blockfed import Client
from blockfed.codec import kernels
from blockfed.model.record import compute_digest
from blockfed.site.submission.outbox import OutboxRecord
from blockfed.testing import LocalCluster

MODEL_CLASSES = {
    "distilbert/distilgpt2": transformers.AutoModelForCausalLM,
    "google-t5/t5-small": transformers.AutoModelForSeq2SeqLM,
    "google-bert/bert-base-uncased": transformers.AutoModelForMaskedLM,
}
STEP_COUNTS = (30, 200)
LEARNING_RATE = 5e-5
BATCH_SIZE, SEQUENCE_LENGTH = 4, 32
REPETITION_COUNT = 3
CONFIG = """
name = "lossless"
rounds = { min_contributors = 1, min_table_examples = 0, close_when_complete = false }
has_table.all = false
blocks = [{ name = "all", tensors = ["*"] }]
"""


def write_checkpoints(name, directory):
    torch.manual_seed(0)
    tokenizer = transformers.AutoTokenizer.from_pretrained(name)
    model = MODEL_CLASSES[name].from_pretrained(name).train()
    tokens = torch.tensor(tokenizer("\n".join(topics.values()))["input_ids"])
    optimizer = torch.optim.AdamW(model.parameters(), LEARNING_RATE, fused=True)
    directory.mkdir(parents=True, exist_ok=True)
    for step in range(max(STEP_COUNTS) + 1):
        if step in (0, *STEP_COUNTS):
            save_file(dict(model.named_parameters()), directory / f"{step}.safetensors")
        starts = torch.randint(len(tokens) - SEQUENCE_LENGTH, (BATCH_SIZE,))
        inputs = labels = torch.stack([tokens[i : i + SEQUENCE_LENGTH] for i in starts])
        if tokenizer.mask_token_id is not None:
            is_masked = torch.rand(labels.shape) < 0.15
            inputs = labels.masked_fill(is_masked, tokenizer.mask_token_id)
            labels = labels.masked_fill(~is_masked, -100)
        model(inputs, labels=labels).loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()
        optimizer.zero_grad()


def measure_submission(cluster, client, tensors):
    """Return the payload bytes, the seconds until acceptance, the CPU seconds and the digests."""
    base = client.fetch_version()
    started_at, started_cpu_seconds = time.perf_counter(), time.process_time()
    submission = client.submit_update(base, tensors, {"all": 10_000})
    seconds = time.perf_counter() - started_at, time.process_time() - started_cpu_seconds
    [path] = client.directory.glob("outbox/*.json")
    size = sum(OutboxRecord.decode(path.read_bytes()).sizes.values())
    cluster.close_round()
    assert submission.wait().counted_blocks == ["all"]
    committed = client.fetch_version().tensors
    digests = tuple(compute_digest(committed[name].tobytes()) for name in sorted(committed))
    cluster.operator.roll_back(0)
    return size, *seconds, digests


def measure_model(name, checkpoint_directory, directory):
    (directory / "federation.toml").write_text(CONFIG)
    model_path = shutil.copy(checkpoint_directory / "0.safetensors", directory)
    inputs = directory / "federation.toml", Path(model_path), directory / "cluster"
    with (
        LocalCluster(*inputs, replica_count=1, worker_count=4, partitionable=False) as cluster,
        Client(cluster.enroll_site("site")) as client,
    ):
        for step_count in STEP_COUNTS:
            tensors = load_file(checkpoint_directory / f"{step_count}.safetensors")
            results = defaultdict(list)
            for is_lossless in (False, True) * REPETITION_COUNT:
                kernels.HAS_LOSSLESS_EXTENSION = is_lossless
                results[is_lossless].append(measure_submission(cluster, client, tensors))
            assert len({run[-1] for runs in results.values() for run in runs}) == 1
            float32_bytes = results[False][0][0]
            for is_lossless, runs in results.items():
                print(
                    f"{name}, {step_count} steps, {'lossless' if is_lossless else 'float32'}:",
                    f"{runs[0][0]:,} bytes ({float32_bytes / runs[0][0]:.3f}x);",
                    "GB/s",
                    *(f"{float32_bytes / run[1] / 1e9:.2f}" for run in runs),
                    "CPU s",
                    *(f"{run[2]:.2f}" for run in runs),
                    flush=True,
                )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkpoint_directory", type=Path)
    parser.add_argument("models", nargs="*", help=f"default: all of {', '.join(MODEL_CLASSES)}")
    arguments = parser.parse_args()
    for name in arguments.models or MODEL_CLASSES:
        checkpoint_directory = arguments.checkpoint_directory / name
        if not (checkpoint_directory / f"{max(STEP_COUNTS)}.safetensors").exists():
            write_checkpoints(name, checkpoint_directory)
        with tempfile.TemporaryDirectory(prefix="blockfed-lossless-") as directory:
            measure_model(name, checkpoint_directory, Path(directory))


if __name__ == "__main__":
    main()
