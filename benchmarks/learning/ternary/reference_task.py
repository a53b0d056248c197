"""Trains the reference task in memory with one pair of formats, and prints its AUCs as a JSON line.

It has 400 sites, of which 14 have pathology, stale updates and Nesterov momentum of 0.5.

    python -m benchmarks.learning.ternary.reference_task ternary ternary+residual --seed 0
"""

import argparse
import json
from dataclasses import replace

import numpy as np
import torch

from benchmarks.learning.ternary.formats import GROUP_SIZE, Sender
from blockfed.demo.evaluation import evaluate_version, get_common_auc, get_pathology_auc
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.in_memory import InMemoryServer
from blockfed.demo.schedule import Schedule
from blockfed.demo.training import SiteTrainer

SITE_COUNT, ROUND_COUNT = 400, 40


class QuantizingServer(InMemoryServer):
    def __init__(self, federation, upload: str, download: str) -> None:
        super().__init__(federation)
        self._upload, self._download, self._senders = upload, download, {}

    def commit_round(self, updates):
        old = self.versions[-1]
        new = super().commit_round([self._transfer_update(update) for update in updates])
        changed = {name: x for name, x in new.items() if not np.array_equal(x, old[name])}
        new.update(self._transfer_tensors(self._download, None, changed, old))
        for name, parameter in self._parameters.items():
            parameter.copy_(torch.from_numpy(new[name]))
        return new

    def _transfer_update(self, update):
        base = self.versions[update.job.start_round - 1]
        tensors = self._transfer_tensors(self._upload, update.job.site_index, update.tensors, base)
        return replace(update, tensors=tensors)

    def _transfer_tensors(self, format_name: str, site_index: int | None, tensors, base):
        results = dict(tensors)
        for block_names in self._federation.tensor_names_by_block.values():
            names = tuple(
                sorted(set(block_names) & tensors.keys() & base.keys() & self._parameters.keys())
            )
            if not names or format_name == "float32":
                continue
            parts = [(tensors[name] - base[name]).ravel() for name in names]
            delta = np.concatenate(parts)
            last_group = delta[len(delta) // GROUP_SIZE * GROUP_SIZE :]
            padding = np.resize(last_group, -len(delta) % GROUP_SIZE)  # repeats its values
            delta = torch.from_numpy(np.concatenate([delta, padding]))
            if (site_index, names) not in self._senders:
                dtype = torch.float32 if site_index is None else torch.bfloat16
                self._senders[site_index, names] = Sender(format_name, delta, dtype)
            decoded = self._senders[site_index, names].transfer_values(delta)
            for name, part in zip(
                names, decoded.split([*map(len, parts), len(padding)])[:-1], strict=True
            ):
                results[name] = base[name] + part.numpy().reshape(base[name].shape)
        return results


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for direction in ("upload", "download"):
        parser.add_argument(
            direction, choices=["float32", "ternary", "ternary+gain", "ternary+residual"]
        )
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    federation = create_reference_federation(options.seed, SITE_COUNT, Schedule(ROUND_COUNT))
    server = QuantizingServer(federation, options.upload, options.download)
    trainer, aucs = SiteTrainer(federation), {}
    for round_number in range(1, ROUND_COUNT + 1):
        jobs = [job for job in federation.jobs if job.submit_round == round_number]
        version = server.commit_round(
            trainer.run_jobs(jobs, lambda job: server.versions[job.start_round - 1])
        )
        if round_number in (ROUND_COUNT // 2, ROUND_COUNT):
            result = evaluate_version(trainer, version)
            aucs[round_number] = {
                "pathology": round(get_pathology_auc(result), 4),
                "common": round(get_common_auc(result), 4),
            }
    print(json.dumps(vars(options) | {"aucs": aucs}))


if __name__ == "__main__":
    main()
