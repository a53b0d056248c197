import subprocess
import sys

PROGRAM = """
import gc, threading, weakref
from blockfed.transport import garbage_collection

class Node:
    pass

is_idle, is_collected = threading.Event(), threading.Event()
garbage_collection.MIN_INTERVAL_SECONDS = 0.01
garbage_collection._wait_until_idle = is_idle.wait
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


def test_survivors_are_examined_again_only_when_the_process_is_idle():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
