"""Three hospitals train LoRA adapters on a pretrained text encoder. Its base is never transferred.

The reports are generated, so the example turns off the thresholds of reports in a round,
which three sites would not meet. Keep the defaults for real reports; see docs/privacy.md.

Run: pip install transformers accelerate peft && python examples/lora.py
"""

import multiprocessing
import tempfile
from pathlib import Path

import torch
from hugging_face import MODEL_NAME, SITE_FINDINGS, UNSEEN_FINDINGS, build_model, generate_reports
from peft import LoraConfig, get_peft_model
from torch.utils.data import DataLoader
from transformers import AutoTokenizer, DataCollatorWithPadding

from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model

SETTINGS = (
    "\n[rounds]\nclose_when_complete = true\nmin_table_examples = 0\nmin_mixed_examples = 0\n"
)
REPORT_COUNT = 256


def build_adapted_model():
    return get_peft_model(build_model(), LoraConfig(task_type="SEQ_CLS", r=8))


def run_site(site_directory, findings):
    torch.set_num_threads(1)
    model, tokenizer = build_adapted_model(), AutoTokenizer.from_pretrained(MODEL_NAME)
    collate = DataCollatorWithPadding(tokenizer)
    reports = generate_reports(tokenizer, findings, REPORT_COUNT)
    test_batch = collate(generate_reports(tokenizer, UNSEEN_FINDINGS, 64))
    optimizer = torch.optim.AdamW([x for x in model.parameters() if x.requires_grad], lr=3e-3)

    @torch.no_grad()
    def compute_accuracy():
        predictions = model.eval()(**test_batch).logits.argmax(1)
        return float((predictions == test_batch["labels"]).float().mean())

    accuracies = []
    for training_round in join_federation(model, site_directory, round_count=3, timeout=300):
        accuracies.append(compute_accuracy())
        for batch in DataLoader(reports, batch_size=32, shuffle=True, collate_fn=collate):
            optimizer.zero_grad()
            model.train()(**batch).loss.backward()
            optimizer.step()
            training_round.finish_step({"base_model": len(reports)}, example_count=32)
        training_round.submit({"base_model": len(reports)})  # the drafted block
    return [*accuracies, compute_accuracy()]


def main(directory):
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    write_initial_model(build_adapted_model(), model_path, config_path)
    config_path.write_text(config_path.read_text() + SETTINGS)
    with LocalCluster(config_path, model_path, directory / "cluster", worker_count=2) as cluster:
        sites = [(cluster.enroll_site(f"hospital-{i}"), x) for i, x in enumerate(SITE_FINDINGS)]
        with multiprocessing.get_context("spawn").Pool(len(sites)) as pool:
            for accuracies in pool.starmap(run_site, sites):
                print("accuracy by version:", *(f"{x:.2f}" for x in accuracies))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(temporary_directory))
