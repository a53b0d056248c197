import asyncio
import gc
import subprocess
import sys
import weakref

import pytest

from blockfed.concurrency import cancel_tasks
from blockfed.transport.connections.session_factory import create_session
from blockfed.transport.http import server
from tests.transport.harness import send_request, start_pair, wait_forever

PROGRAM = """
import gc, threading, weakref
from blockfed.transport import garbage_collection

class Node:
    pass

is_idle, is_collected = threading.Event(), threading.Event()
garbage_collection.MIN_INTERVAL_SECONDS = 0.01
garbage_collection._wait_until_idle = lambda timeout: is_idle.wait()
garbage_collection.defer_full_collections()
node = Node()
node.cycle = node
weakref.finalize(node, is_collected.set)
live_objects = [[] for _ in range(500_000)]
gc.collect()
del node

assert len(gc.get_objects()) < 1000, "the next collection would traverse the survivors again"
gc.collect()
assert not is_collected.is_set()
is_idle.set()
assert is_collected.wait(30), "a frozen cycle was never collected"
"""

# Prints the most objects that an automatic collection examined, and those of the full one.
SINGLE_PASS_PROGRAM = """
import gc, threading, weakref
from blockfed.transport import garbage_collection

class Node:
    pass

def count_examined_objects(phase, info):
    if phase == "start":
        generations = range(info["generation"] + 1)
        examined_counts.append(sum(len(gc.get_objects(index)) for index in generations))

is_idle, is_collected, examined_counts = threading.Event(), threading.Event(), []
initial_objects = [[] for _ in range(100_000)]
garbage_collection.MIN_INTERVAL_SECONDS = 0.01
garbage_collection._wait_until_idle = lambda timeout: is_idle.wait()
garbage_collection.defer_full_collections(is_single_pass=True)
gc.callbacks.append(count_examined_objects)
node = Node()
node.cycle = node
weakref.finalize(node, is_collected.set)
live_objects = [[] for _ in range(2_000_000)]
del node, live_objects

automatic_count = max(examined_counts)
is_idle.set()
assert is_collected.wait(30), "a surviving cycle was never collected"
print(automatic_count, examined_counts[-1])
"""

# The clock advances only in `sleep`, and each collection takes `sys.argv[1]` CPU seconds.
INTERVAL_PROGRAM = """
import gc, itertools, sys, threading, types
from blockfed.transport import garbage_collection

now, waits, is_stopped = 0, [], threading.Event()

def advance_clock(seconds):
    global now
    now += seconds
    gc.collect()  # freezes the survivors
    if len(waits) == 2:
        is_stopped.set()
        threading.Event().wait()

garbage_collection.time = types.SimpleNamespace(
    sleep=advance_clock,
    monotonic=lambda: now,
    thread_time=itertools.count(0, float(sys.argv[1])).__next__,
)
garbage_collection.sys = types.SimpleNamespace(getallocatedblocks=lambda: 1024)
garbage_collection._wait_until_idle = lambda timeout: waits.append((now, timeout))
garbage_collection.defer_full_collections()
assert is_stopped.wait(60)
print(waits[1][0] - waits[0][0], waits[1][1])
"""


@pytest.mark.parametrize(
    ("pause_seconds", "interval_seconds", "idle_timeout"),
    [(0.01, 10, 20), (0.25, 130, 20), (4, 900, 3600)],
)
def test_long_collections_are_rare_and_wait_for_idleness(
    pause_seconds, interval_seconds, idle_timeout
):
    command = [sys.executable, "-c", INTERVAL_PROGRAM, str(pause_seconds)]

    assert subprocess.check_output(command, text=True) == f"{interval_seconds} {idle_timeout}\n"


def test_survivors_are_examined_again_only_when_the_process_is_idle():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)


@pytest.mark.parametrize("kind", ["call", "upload", "download", "abandoned call"])
def test_server_frees_a_closed_connection_without_a_collection(tmp_path, monkeypatch, kind):
    has_request, is_freed = asyncio.Event(), asyncio.Event()

    def create_tracked_session(context, server_name):
        session = create_session(context, server_name)
        weakref.finalize(session, is_freed.set)
        return session

    async def hold_request(peer, request):
        has_request.set()
        await wait_forever()

    async def run():
        handlers = {"call": hold_request} if kind == "abandoned call" else {}
        async with start_pair(tmp_path, **handlers) as pair:
            if handlers:
                task = asyncio.create_task(send_request(pair.network, pair.address, "call"))
                await has_request.wait()
                await cancel_tasks([task])
            else:
                await send_request(pair.network, pair.address, kind)
                await pair.network.close()
            await asyncio.wait_for(is_freed.wait(), 30)

    monkeypatch.setattr(server, "create_session", create_tracked_session)
    gc.disable()
    try:
        asyncio.run(run())
    finally:
        gc.enable()


def test_replica_collects_survivors_without_examining_the_imported_modules():
    """A pause for the modules' 100,000 objects can outlast the leader timeout in an overload."""
    output = subprocess.check_output([sys.executable, "-c", SINGLE_PASS_PROGRAM], text=True)

    automatic_count, full_count = map(int, output.split())
    assert automatic_count < 1.1 * 120_000, "an automatic collection examined survivors again"
    assert full_count < 1000, "the full collection examined the initial objects"
