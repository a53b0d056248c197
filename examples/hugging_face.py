"""Three hospitals fine-tune a pretrained text encoder with the Hugging Face Trainer.

The embedding tables are constants, because their changes would reveal the words in the reports.
The reports are generated, so the example turns off the thresholds of reports in a round,
which three sites would not meet. Keep the defaults for real reports; see docs/privacy.md.

Run: pip install transformers accelerate && python examples/hugging_face.py
"""

import multiprocessing
import random
import tempfile
from pathlib import Path

import torch
from transformers import (
    AutoModelForSequenceClassification,
    AutoTokenizer,
    PrinterCallback,
    Trainer,
    TrainingArguments,
)

from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, record_batch, write_initial_model

MODEL_NAME = "sentence-transformers/all-MiniLM-L6-v2"
CONFIG = """
name = "hugging-face"
rounds = { close_when_complete = true, min_table_examples = 0 }
blocks = [
    { name = "embeddings", tensors = ["bert.embeddings.*"], modalities = ["report"] },
    { name = "encoder", tensors = ["bert.encoder.*", "bert.pooler.*"], modalities = ["report"] },
    { name = "classifier", tensors = ["classifier.*"], modalities = ["report"] },
]
"""
REPORT_COUNT = 1024
SITE_FINDINGS = [["pneumonia", "edema"], ["effusion", "a nodule"], ["a fracture", "atelectasis"]]
UNSEEN_FINDINGS = ["pneumothorax", "cardiomegaly", "consolidation"]
TEMPLATES_BY_LABEL = [
    ["No sign of {} in the {} field.", "We can rule out {} in the {} zone."],
    ["There is {} in the {} field.", "The image shows {} in the {} zone."],
]


def build_model():
    return AutoModelForSequenceClassification.from_pretrained(MODEL_NAME, num_labels=2)


def generate_reports(tokenizer, findings, report_count):
    reports = []
    for label in random.choices([0, 1], k=report_count):
        template = random.choice(TEMPLATES_BY_LABEL[label])
        text = template.format(random.choice(findings), random.choice(["left", "right", "upper"]))
        reports.append({**tokenizer(text), "label": label})
    return reports


def compute_metrics(prediction):
    return {"accuracy": (prediction.predictions.argmax(1) == prediction.label_ids).mean()}


class RecordingTrainer(Trainer):
    def training_step(self, model, inputs, *arguments):
        record_batch(model, {"report": inputs["input_ids"]})
        return super().training_step(model, inputs, *arguments)


def run_site(site_directory, findings):
    torch.set_num_threads(1)
    model, tokenizer = build_model(), AutoTokenizer.from_pretrained(MODEL_NAME)
    model.bert.embeddings.requires_grad_(False)
    reports = generate_reports(tokenizer, findings, REPORT_COUNT)
    test_reports = generate_reports(tokenizer, UNSEEN_FINDINGS, 64)
    arguments = TrainingArguments(
        site_directory / "trainer",
        per_device_train_batch_size=64,
        num_train_epochs=1,
        save_strategy="no",
        disable_tqdm=True,
    )
    trainer = RecordingTrainer(
        model,
        arguments,
        train_dataset=reports,
        processing_class=tokenizer,
        compute_metrics=compute_metrics,
    )
    trainer.remove_callback(PrinterCallback)
    accuracies = []
    for training_round in join_federation(model, site_directory, round_count=2, timeout=300):
        accuracies.append(trainer.evaluate(test_reports)["eval_accuracy"])
        loss = trainer.train().training_loss
        training_round.submit({"report": len(reports)}, metrics={"loss": loss})
        declared_blocks = sorted(training_round.declared_counts)
    return declared_blocks, [*accuracies, trainer.evaluate(test_reports)["eval_accuracy"]]


def main(directory):
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG)
    write_initial_model(build_model(), model_path, config_path)
    with LocalCluster(config_path, model_path, directory / "cluster", worker_count=2) as cluster:
        sites = [
            (cluster.enroll_site(f"hospital-{index}", modalities=["report"]), findings)
            for index, findings in enumerate(SITE_FINDINGS)
        ]
        # Trainer keeps process-wide state, so each site needs its own process.
        with multiprocessing.get_context("spawn").Pool(len(sites)) as pool:
            results = pool.starmap(run_site, sites)
    for declared_blocks, accuracies in results:
        print(
            f"declared {declared_blocks}; accuracy by version:", *(f"{x:.2f}" for x in accuracies)
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(temporary_directory))
