"""Steers eight running trainers, half of each kind. One of them maximizes its loss.

Usage: python journal/alternatives/trainer_steering.py lightning-0|transformers-0
"""

import multiprocessing
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import lightning
import torch
import transformers
from safetensors.torch import load_file
from torch import nn

import blockfed
from blockfed.testing import LocalCluster
from blockfed.torch import hugging_face, write_initial_model
from blockfed.torch.lightning import FederationCallback

NAMES = [f"{kind}-{index}" for kind in ("lightning", "transformers") for index in range(4)]
COUNTS = {"examples": 4096}


class Model(lightning.LightningModule):
    def __init__(self, sign=1):
        super().__init__()
        torch.manual_seed(0)
        self.sign, self.shared, self.local = sign, nn.Linear(32, 32), nn.LayerNorm(32)

    def forward(self, labels):
        outputs = self.local(self.shared(labels))
        return {"loss": self.sign * (outputs - labels.flip(-1)).square().mean()}

    def training_step(self, batch):
        return self(**batch)

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters(), 1e-3)


def collate_slowly(rows):
    time.sleep(0.2)
    return torch.utils.data.default_collate(rows)


def compute_loss(model):
    with torch.no_grad():
        return float(model(torch.eye(32))["loss"].abs())


def run_site(directory, sign):
    model = Model(sign)
    torch.manual_seed(NAMES.index(directory.name))
    rows = [{"labels": row} for row in torch.randn(4096, 32)]
    ages = (60 + 10 * torch.randn(4096)) * (1 if sign > 0 else 12)  # in months by mistake
    blockfed.report_statistics(directory, COUNTS, {"age": ages}, bins={"age": [40, 60, 80]})
    options = {
        "steps_per_round": 4,
        "on_version": lambda x: x.report_evaluation({"loss": compute_loss(model)}, 32),
        "on_evaluation_request": lambda x: x.report_evaluation({"again": compute_loss(model)}, 32),
    }
    if directory.name.startswith("lightning"):
        callback = FederationCallback(directory, COUNTS, **options)
        loader = torch.utils.data.DataLoader(rows, 64, collate_fn=collate_slowly)
        lightning.Trainer(callbacks=[callback], barebones=True, max_epochs=999).fit(model, loader)
    else:
        callback = hugging_face.FederationCallback(directory, COUNTS, **options)
        arguments = transformers.TrainingArguments(
            directory / "output",
            per_device_train_batch_size=64,
            learning_rate=1e-3,
            num_train_epochs=999,
            use_cpu=True,
            disable_tqdm=True,
        )
        transformers.Trainer(model, arguments, collate_slowly, rows, callbacks=[callback]).train()


def steer_study(cluster, directories, bad_name):
    operator = cluster.operator

    def run_command(*arguments):
        print("$ blockfed", *arguments, flush=True)
        command = [sys.executable, "-m", "blockfed", *arguments, "--directory", operator.directory]
        subprocess.run(list(map(str, command)), check=True)

    def commit_round():
        time.sleep(4)
        ledger = operator.get_record(number := cluster.close_round()).ledger
        alerts = [name for name, x in operator.get_agreement().items() if x.has_alert]
        print(number, "absent:", set(NAMES) - {x.site for x in ledger.updates}, "alerts:", alerts)

    while len(operator.get_site_results(0)) < len(NAMES):
        time.sleep(1)
    run_command("statistics")
    for _ in range(4):
        commit_round()
    operator.name_version(2, "release")
    run_command("audit", "agreement")
    run_command("site", "quarantine", bad_name)
    run_command("version", "evaluate", "release")
    for _ in range(4):
        commit_round()
    run_command("site", "quarantine", bad_name, "--undo")
    for _ in range(2):
        commit_round()
    run_command("version", "exclude-report", 2, bad_name)
    results = {(x.site, x.metric): x for x in operator.get_site_results(2)}
    for name, directory in zip(NAMES, directories, strict=True):
        with blockfed.Client(directory) as client:
            client.export_site_model(path := directory / "release.safetensors", "release")
        (model := Model()).load_state_dict(load_file(path))
        first, second = results[name, "loss"], results[name, "again"]
        print(name, first.value, second.value, compute_loss(model), first.omission)
    run_command("study", "finish")


def main(directory, bad_name):
    paths = directory / "federation.toml", directory / "model.safetensors"
    write_initial_model(Model(), paths[1], paths[0])
    paths[0].write_text(paths[0].read_text() + "private = true\n")
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([hugging_face.__name__, FederationCallback.__module__])
    with LocalCluster(*paths, directory, replica_count=1, worker_count=1) as cluster:
        directories = list(map(cluster.enroll_site, NAMES))
        arguments = [(path, -1 if path.name == bad_name else 1) for path in directories]
        processes = [context.Process(target=run_site, args=x, daemon=True) for x in arguments]
        for process in processes:
            process.start()
        steer_study(cluster, directories, bad_name)
        print("exit codes:", [process.join(60) or process.exitcode for process in processes])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        main(Path(directory), sys.argv[1])
