"""The leader's CPU time for one measurement of 10,000 sites, without the network and etcd."""

import asyncio
import time
from types import SimpleNamespace

import numpy as np

from blockfed.model.ledger import AcceptedUpdate
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.workers import ChunkCosines, Cosines, MeasureAgreement
from blockfed.server.coordinator.agreement import record_cosines
from blockfed.server.coordinator.state.agreements import AgreementTable

NAMES, WORKER_COUNT = [f"hospital-{index}" for index in range(10_000)], 32


async def save_records(records):
    print(sum(len(record.encode()) for record in records.values()), "bytes;", end=" ")


for block_count in 8, 30:
    counts, generator = {f"encoder.{i}": 100 for i in range(block_count)}, np.random.default_rng(0)
    fields = {"base_version": 0, "weight_factor": 1, "norms": {}, "metrics": {}}
    updates = [AcceptedUpdate(site=n, update_id="", example_counts=counts, **fields) for n in NAMES]
    sites = {name: SiteRecord(name=name, credential_id="0" * 32, modalities=()) for name in NAMES}
    store = SimpleNamespace(agreements=AgreementTable(), sites=sites, save_records=save_records)
    cosines = generator.random(len(NAMES)).round(4).tolist()
    reply = Cosines(chunks=[ChunkCosines(block=b, sites=NAMES, cosines=cosines) for b in counts])
    update_ids, content = dict.fromkeys(NAMES, "0" * 32), reply.encode()
    command = MeasureAgreement(sequence_id=(1, 1), worker_id="", update_ids=update_ids)
    for number in range(3):
        ledger, manifest = SimpleNamespace(updates=updates), SimpleNamespace(number=number)
        started_at = time.process_time()
        for _ in range(WORKER_COUNT):
            command.encode()
        record = SimpleNamespace(ledger=ledger, manifest=manifest)
        asyncio.run(record_cosines(store, record, Cosines.decode(content).chunks))
        print(block_count, "blocks:", (time.process_time() - started_at) / 10, "ms for each site")
