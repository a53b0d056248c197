"""After a worker's loss, a site contacts only the new owners of that worker's chunks."""

import asyncio

from blockfed.protocol import sites, workers
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from tests.deterministic.test_home_workers import get_home, wait_for_homes
from tests.deterministic.test_persistence import get_context
from tests.deterministic.test_regressions import run_scenario


def test_site_resends_only_moved_chunks_and_no_batch_finds_them_missing():
    async def scenario(simulation):
        await wait_for_homes(simulation)
        cluster, site = simulation.cluster, simulation.workload.sites[0].node
        group = get_context(simulation).groups[DEFAULT_GROUP_NAME]
        old_routing, completed = group.routing, asyncio.Event()
        owners = {cluster.fabric.nodes[old_routing.addresses[i].node] for i in old_routing.owners}
        lost = min(owners - {get_home(simulation, site)}, key=lambda node: node.name)
        asked_nodes, prepare_count, declarations = set(), 0, []

        def observe_step(path, is_reply, caller, callee, message):
            nonlocal prepare_count
            if is_reply:
                return None
            if path == sites.SUBMIT_UPDATE.path and caller is site and message.completion:
                declarations.append(message.declaration)
                if not completed.is_set():  # it arrives after the new assignment
                    simulation.injector.crash_node(lost, 30)
                    simulation.node.loop.call_soon(completed.set)
                    return 1.5
            if completed.is_set() and len(declarations) == 1:
                if caller is site and path.startswith("/v1/staging/"):
                    asked_nodes.add(callee.address)
                upload = group.uploads.by_site.get(site.name)
                if path == workers.PREPARE.path and upload and upload.completion:
                    prepare_count += upload.grant.upload_id in message.upload_ids
            return None

        cluster.fabric.step_observers.append(observe_step)
        await completed.wait()
        await simulation.wait_until(lambda: len(declarations) > 1, "the second completion")

        chunks = cluster.fabric.layout.get_trainable_chunks(declarations[0].example_counts, ())
        new_owners = {chunk.index: group.routing.get_address(chunk.index) for chunk in chunks}
        moved_owners = {a for i, a in new_owners.items() if a != old_routing.get_address(i)}
        assert declarations[0] == declarations[1]
        assert set() < asked_nodes == moved_owners < set(new_owners.values())
        assert prepare_count == 0

    run_scenario(scenario, worker_count=6)
