"""Compares each worker machine's memory with the rule in docs/sizing.md."""

from collections import Counter

from blockfed.server.coordinator.context import LeaderContext

SHARD_COPY_COUNT = 11  # accumulators, versions, the copies of both, steps and a compaction
MEMORY_MARGIN = 1.1


def list_memory_alerts(context: LeaderContext) -> list[str]:
    shard_bytes = {
        worker.worker_id: sum(context.layout.chunks[index].size for index in shard)
        for placement in context.state_store.placements.values()
        if len(placement.owners) <= len(context.layout.chunks)
        for worker, shard in zip(placement.workers, placement.shards, strict=True)
    }
    required_bytes, machine_bytes = Counter[tuple[str, str]](), {}
    for member in context.list_members():
        if member.report and member.report.machine_memory_bytes:
            info = member.info
            size = info.memory_bytes + SHARD_COPY_COUNT * shard_bytes.get(info.worker_id, 0)
            key = info.address.node, info.address.host  # machines may share a node's directory
            required_bytes[key] += int(MEMORY_MARGIN * size)
            machine_bytes[key] = member.report.machine_memory_bytes
    return [
        f"{node}: its workers may need {size >> 20:,} MiB of memory, and {host} has "
        f"{machine_bytes[node, host] >> 20:,} MiB; "
        "add memory or machines, or lower --staging-memory"
        for (node, host), size in required_bytes.items()
        if size > machine_bytes[node, host]
    ]
