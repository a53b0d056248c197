import asyncio

from blockfed.simulation.sinks import DigestSink, StepBases
from tests.replica.storage_harness import Model


def test_bases_are_kept_only_while_a_site_of_any_process_holds_them(tmp_path):
    model = Model("int4", chunk_bytes=512, chunk_count=1)
    layout, initial = model.layout, model.records[0]
    current, offline = (
        DigestSink(layout, initial.manifest, layout.blocks, StepBases(tmp_path, layout))
        for _ in range(2)
    )

    async def fetch_version(record, sinks):
        for sink in sinks:
            for chunk in await sink.begin_version(record.id, record.manifest, layout.chunks):
                await sink.store_chunk(chunk, memoryview(bytes(chunk.size)))

    def run_rounds(count, sinks):
        for _ in range(count):
            asyncio.run(fetch_version(model.advance_blocks(), sinks))
        return sorted(int(path.suffix[1:]) for path in tmp_path.glob("common.*"))

    assert run_rounds(5, [current, offline]) in ([3, 4, 5], [4, 5])
    assert run_rounds(4, [current]) == [4, 5, 6, 7, 8, 9]
    assert run_rounds(3, [current, offline]) in ([10, 11, 12], [11, 12])
