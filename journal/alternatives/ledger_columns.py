"""Times the leader's decisions for one round: the product's records, and the same data by column.

    python journal/alternatives/ledger_columns.py 10000

No network, etcd or garbage collection. The column version covers the ordinary update only: it
passes each row above a limit on, for the product's guard to judge.
"""

import gc
import math
import sys
import time
from contextlib import contextmanager

import numpy as np

from blockfed.model.ledger import Ledger
from blockfed.model.manifest import BlockEntry, VersionId
from blockfed.model.version import VersionRecord
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import Declaration, SequenceId
from blockfed.server.coordinator.records import BatchRecord
from blockfed.server.coordinator.rules.guard_samples import record_samples
from blockfed.server.coordinator.rules.round import OpenRound
from blockfed.server.coordinator.rules.seal import seal_round
from blockfed.simulation.federation import build_config, build_layout
from blockfed.simulation.population import build_sites
from blockfed.simulation.workload import load_workload, resize_sites, scale_workload

DIGEST = "0" * 64
seconds = {}


@contextmanager
def measure_step(name):
    started_at = time.process_time()
    yield
    seconds[name] = seconds.get(name, 0) + time.process_time() - started_at


def run_product_round(layout, settings, sites, plans, norms, parent):
    open_round, base = OpenRound(layout, parent), VersionId(number=parent.id.number, digest=DIGEST)
    for start in range(0, len(plans), 100):
        batch = plans[start : start + 100]
        messages = [
            Declaration(
                update_id=f"{p.index:032x}", base=base, example_counts=p.example_counts
            ).encode()
            for p in batch
        ]
        with measure_step("declarations"):
            updates = [
                open_round.build_accepted_update(
                    sites[p.name], Declaration.decode(m), norms[p.index], {}
                )
                for p, m in zip(batch, messages, strict=False)
            ]
        guard = open_round.guard
        with measure_step("guard"):
            updates = [guard.judge_update(update, settings, sites) for update in updates]
        with measure_step("batch record"):
            record = BatchRecord(batch_id=SequenceId(1, start), updates=tuple(updates))
            record.encode()
            open_round.append_batch(record, sites)
    with measure_step("seal and ledger, without a yield"):
        sealed = seal_round(open_round, settings, sites)
        ledger = sealed.round.build_ledger(dict.fromkeys(layout.blocks, 1.0), layout.blocks, {})
        ledger = record_samples(ledger, ledger.updates, layout, settings, sites)
        version = VersionRecord.build(parent.id, DIGEST, {}, ledger, 0)
    with measure_step("ledger decoding, in each replica"):
        assert version.ledger.updates
    return version, sealed.buffer_weights


def run_column_round(counts, norms, settings):
    """`counts` and `norms` have a row for each site and a column for each block."""
    site_count, block_count = counts.shape
    row_type = np.dtype(
        [
            ("site", "u4"),
            ("id", "V16"),
            ("base", "u4"),
            ("factor", "f8"),
            ("checksum", "u8"),
            ("counts", "u8", block_count),
            ("norms", "f4", block_count),
        ]
    )
    rows = np.zeros(site_count, row_type)
    rows["site"], rows["factor"], rows["counts"], rows["norms"] = (
        range(site_count),
        1,
        counts,
        norms,
    )
    messages = [rows[start : start + 100].tobytes() for start in range(0, site_count, 100)]
    permitted, last_bases = counts > 0, np.full(site_count, -1)
    is_counted, log, review_count = np.zeros(site_count, bool), [], 0

    def compute_limits(table):
        return [
            ratio * np.array([np.median(column[column > 0]) for column in table[name].T])
            for name, ratio in (
                ("counts", settings.rounds.max_count_ratio),
                ("norms", settings.rounds.max_norm_ratio),
            )
        ]

    with measure_step("columns: all of the above"):
        count_limits, norm_limits = compute_limits(rows)
        for message in messages:
            batch = np.frombuffer(message, row_type)
            indexes = batch["site"]
            is_valid = ~is_counted[indexes] & (batch["base"] > last_bases[indexes])
            is_valid &= ((batch["counts"] == 0) | permitted[indexes]).all(1) & np.isfinite(
                batch["norms"]
            ).all(1)
            review_count += (
                ((batch["counts"] > count_limits) | (batch["norms"] > norm_limits)).any(1).sum()
            )
            is_counted[indexes[is_valid]] = True
            log.append(batch[is_valid].tobytes())
        ledger = np.frombuffer(b"".join(log), row_type)
        totals = [math.fsum(column.tolist()) for column in ledger["counts"].T * ledger["factor"]]
        compute_limits(ledger)
        last_bases[ledger["site"]] = ledger["base"]
    return ledger.nbytes + last_bases.nbytes, totals, review_count


gc.disable()
for site_count in map(int, sys.argv[1:]):
    workload = scale_workload(resize_sites(load_workload("tuvara"), site_count), 0.00002, None)
    layout, settings, plans = (
        build_layout(workload),
        build_config(workload).settings,
        build_sites(workload),
    )
    sites = {
        p.name: SiteRecord(name=p.name, credential_id="0", modalities=p.modalities) for p in plans
    }
    counts = np.array([[p.example_counts.get(b, 0) for b in layout.blocks] for p in plans])
    values = np.random.default_rng(0).lognormal(0, 0.2, counts.shape) * (counts > 0)
    norms = [
        {b: v for b, v in zip(layout.blocks, row, strict=False) if v} for row in values.tolist()
    ]
    version = VersionRecord.build(None, DIGEST, dict[str, BlockEntry](), Ledger(), 0)
    for _ in range(2):  # the guard has samples from the second round on
        seconds.clear()
        version, totals = run_product_round(layout, settings, sites, plans, norms, version)
    size, column_totals, review_count = run_column_round(counts, values, settings)
    error = max(
        abs(totals[b] / total - 1) for b, total in zip(layout.blocks, column_totals, strict=False)
    )
    print(
        f"{site_count} sites: ledger {len(version.ledger_json) / 1e6:.1f} MB, "
        f"by column {size / 1e6:.1f} MB;"
    )
    print(f"  denominators differ by {error:g}; {review_count} rows need the full guard")
    for name, value in seconds.items():
        print(f"  {name}: {value:.2f} s")
