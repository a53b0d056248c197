"""The demo: block-wise training on a cluster beside whole-model FedAvg on the same sites."""

import time
from collections import Counter
from collections.abc import Callable, Generator
from contextlib import closing
from dataclasses import dataclass, field
from functools import partial

import psutil

from blockfed.demo.child_process import ChildProcess
from blockfed.demo.evaluation import TaskAucs, get_common_auc, get_pathology_auc
from blockfed.demo.federation import Federation
from blockfed.demo.generator import FULL_SITE_COUNT
from blockfed.demo.in_memory import InMemoryServer, train_in_memory
from blockfed.demo.on_cluster import RoundResult, train_on_cluster
from blockfed.resources import count_cores, limit_available_bytes

SITES_PER_CORE = 50
MAX_PROCESS_COUNT = 12  # beyond this, the coordinator limits the round rate
PROCESS_MEMORY_BYTES = 500 << 20
FIXED_MEMORY_BYTES = 2 << 30  # the cluster, the FedAvg process and this one


@dataclass
class Comparison:
    """Both methods' results so far."""

    federation: Federation
    results: list[RoundResult] = field(default_factory=list)
    fedavg_aucs: list[TaskAucs] = field(default_factory=list)
    elapsed_seconds: float = 0

    def summarize_results(self) -> dict[str, object]:
        aucs, fedavg_aucs = self.results[-1].aucs, self.fedavg_aucs[-1]
        return {
            "site_count": len(self.federation.sites),
            "round_count": len(self.results),
            "seed": self.federation.seed,
            "pathology_auc": get_pathology_auc(aucs),
            "fedavg_pathology_auc": get_pathology_auc(fedavg_aucs),
            "common_auc": get_common_auc(aucs),
            "fedavg_common_auc": get_common_auc(fedavg_aucs),
            "task_aucs": aucs,
            "fedavg_task_aucs": fedavg_aucs,
            "pooled_aucs": {
                k: x.summarize_aucs() for k, x in self.results[-1].pooled_tasks.items()
            },
            "update_counts": self.count_updates(),
            "elapsed_seconds": round(self.elapsed_seconds, 1),
        }

    def count_updates(self) -> Counter[str]:
        """Return the number of updates by outcome."""
        counts = Counter({"counted_on_time": 0, "counted_late": 0})
        for result in self.results:
            for update in result.ledger.updates:
                is_late = update.base_version < result.number - 1
                counts["counted_late" if is_late else "counted_on_time"] += 1
            counts.update(f"refused_{reason}" for reason in result.refusals.values())
        return counts


def compare_methods(federation: Federation) -> Generator[Comparison, None, None]:
    """Yield the comparison after each round."""
    comparison, started_at = Comparison(federation), time.monotonic()
    process_count = choose_process_count(len(federation.sites))
    results = train_on_cluster(federation, process_count, has_pooled_results=True)
    with ChildProcess[None, TaskAucs]("fedavg") as fedavg, closing(results):
        fedavg.set_handler(partial(_start_fedavg, federation))
        fedavg.send_request(None)
        for result in results:
            comparison.results.append(result)
            comparison.fedavg_aucs.append(fedavg.receive_reply())
            if result.number < federation.schedule.round_count:
                fedavg.send_request(None)
            comparison.elapsed_seconds = time.monotonic() - started_at
            yield comparison


def choose_site_count() -> int:
    return min(FULL_SITE_COUNT, SITES_PER_CORE * max(2, count_cores()))


def choose_process_count(site_count: int) -> int:
    """Return how many site processes fit the machine, leaving cores for the cluster and FedAvg."""
    available_bytes = limit_available_bytes(psutil.virtual_memory().available)
    memory_limit = (available_bytes - FIXED_MEMORY_BYTES) // PROCESS_MEMORY_BYTES
    return max(1, min(MAX_PROCESS_COUNT, count_cores() // 2, memory_limit, site_count // 25))


def _start_fedavg(federation: Federation) -> Callable[[None], TaskAucs]:
    aucs = train_in_memory(federation, InMemoryServer(federation, is_whole_model=True))
    return lambda _: next(aucs)
