"""Compare rules against starvation in the real `Admission`, with `tuvara` on `tuvara-day`'s links.

The servers are infinitely fast, and an update holds its staging space until 2 s after its upload.
See ../staging-and-admission.md.
"""

import heapq
import random
from collections import Counter

from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.manifest import VersionId
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import Declaration, UpdateState
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.rules.uploads import PendingUpload
from blockfed.server.coordinator.workers import admission
from blockfed.server.coordinator.workers.placement import place_chunks
from blockfed.simulation.population import build_sites
from blockfed.simulation.workload import load_workload

WORKLOAD = load_workload("tuvara").replace(links=load_workload("tuvara-day").links)
SITES = build_sites(WORKLOAD)
SITE_COUNTS = Counter(block for site in SITES for block in site.example_counts)
RARE_BLOCK = min(SITE_COUNTS, key=SITE_COUNTS.get)
ROUND_SECONDS, ROUND_COUNT = 600, 20
# By name: the cohort as a function of the base and the latest version, and a rare block's lead.
RULES = {
    "no cohorts (0.3.1)": (lambda base, latest: 0, 0),
    "oldest base": (lambda base, latest: base, 1),
    "round of declaration": (lambda base, latest: latest, 0),
    "round of declaration, rare blocks lead": (lambda base, latest: latest, 1),
}


def build_admission(gigabytes):
    names = [block.name for block in WORKLOAD.blocks]
    tables = "".join(f'[[blocks]]\nname = "{name}"\ntensors = ["{name}"]\n' for name in names)
    headers = {
        block.name: TensorHeader(dtype="F32", shape=(block.parameter_count,))
        for block in WORKLOAD.blocks
    }
    layout = Layout(build_schema(parse_config(f'name = "model"\n{tables}'), headers))
    worker = WorkerInfo(
        worker_id="0",
        address=Address(node="worker", host="localhost", port=1),
        machine="0",
        memory_bytes=gigabytes * 10**9 // 2,
        disk_bytes=gigabytes * 10**9 // 2,
    )
    placement = place_chunks(layout, [worker], SITE_COUNTS, None)
    return admission.Admission(layout, placement, SITE_COUNTS)


def run_rounds(rule, gigabytes, round_count, seed=0, stale_fraction=0, unmeasured_fraction=0):
    """Return the last upload's end, the rare block's sites by round, and the longest wait."""
    get_cohort, admission.RARE_BLOCK_LEAD_ROUNDS = RULES[rule]
    queue, generator = build_admission(gigabytes), random.Random(seed)
    unmeasured_indexes = {s.index for s in SITES if generator.random() < unmeasured_fraction}
    uploads, first_numbers, running, rare_counts, max_wait = {}, {}, [], Counter(), 0
    removed = []
    for number in range(1, ROUND_COUNT + 1):
        now, deadline = (number - 1) * ROUND_SECONDS, number * ROUND_SECONDS
        for site in SITES if number <= round_count else ():
            if site.index not in uploads:
                base = number - (generator.random() < stale_fraction)
                declaration = Declaration(
                    update_id=generator.randbytes(16).hex(),
                    base=VersionId(number=base, digest="0" * 64),
                    example_counts=site.example_counts,
                )
                upload = uploads[site.index] = PendingUpload(site.index, declaration, now)
                upload.state = UpdateState.WAITING
                upload.declared_staleness = get_cohort(base, number) - base
                if site.index not in unmeasured_indexes:
                    upload.bytes_per_second = site.update_bytes / site.transfer_seconds
                first_numbers[site.index] = number
        max_wait = max([max_wait, *(number - first_numbers[index] for index in uploads)])
        while uploads:
            changed, removed = [*uploads.values(), *removed], []
            for upload in queue.select_uploads(changed, now, deadline - now, []):
                upload.state, upload.granted_at = UpdateState.UPLOADING, now
                heapq.heappush(
                    running, (now + SITES[upload.site].transfer_seconds + 2, upload.site)
                )
            if running[0][0] > deadline:
                break
            now, index = heapq.heappop(running)
            uploads[index].state, removed = None, [uploads[index]]
            rare_counts[number] += RARE_BLOCK in uploads.pop(index).declaration.example_counts
            last_seconds = now
    return last_seconds, [rare_counts[n] for n in range(1, round_count + 1)], max_wait


if __name__ == "__main__":
    longest_seconds = max(site.transfer_seconds for site in SITES)
    for rule in RULES:
        print(rule)
        for stale_fraction in (0, 0.5):
            ends = [run_rounds(rule, size, 1, 0, stale_fraction)[0] for size in (40, 55, 70, 100)]
            ratios = [round(end / longest_seconds, 2) for end in ends]
            print(f"  one round, {stale_fraction=}, at 40, 55, 70 and 100 GB: {ratios}")
        for gigabytes in (30, 20, 12):
            _, counts, max_wait = run_rounds(rule, gigabytes, ROUND_COUNT, unmeasured_fraction=0.05)
            print(f"  overload, {gigabytes} GB: {max_wait=}, sites of {RARE_BLOCK}: {counts}")
