"""Redirects the clock, the random sources, the disk syncs and the log to the simulation."""

import contextlib
import gc
import itertools
import logging
import os
import random
import secrets
import shutil
import tempfile
import threading
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from blockfed.client import chunk_io

START_UNIX_TIME = 86_400 * 11_000 - 10  # a schedule crosses midnight, which affects retention
DISK_USAGE = SimpleNamespace(total=1 << 40, used=0, free=1 << 40)
# tmpfs never reuses an inode number, on which `Disk` relies.
MEMORY_DIRECTORY = "/dev/shm" if os.path.isdir("/dev/shm") else None


class _TraceHandler(logging.Handler):
    def __init__(self, scheduler, directory):
        super().__init__()
        self._scheduler = scheduler
        self._directory = directory

    def emit(self, record):
        message = record.getMessage().replace(self._directory, "")
        self._scheduler.log_event(self._scheduler.running_loop.node.name, record.levelname, message)


def isolate_random_function(name):
    """Return `random`'s function, with a separate stream for threads that earlier tests left."""
    other_threads = set(threading.enumerate()) - {threading.current_thread()}
    seeded, unseeded = getattr(random, name), getattr(random.SystemRandom(), name)

    def draw_value(*arguments):
        return (unseeded if threading.current_thread() in other_threads else seeded)(*arguments)

    return draw_value


@contextlib.contextmanager
def defer_garbage_collection():
    """Run finalizers at the end instead of at points that depend on earlier allocations."""
    gc.disable()
    try:
        yield
    finally:
        gc.collect(1)
        gc.enable()


@contextlib.contextmanager
def simulate_environment(scheduler, is_native):
    """Yield a temporary directory for the disks.

    With `is_native`, sites use the C code for their files.
    """
    list_directory = os.listdir

    def get_unix_time():
        loop = scheduler.running_loop
        return START_UNIX_TIME + scheduler.now + (loop.node.clock_skew_seconds if loop else 0)

    def write_if_space(write, *arguments):
        scheduler.running_loop.node.disk.check_space()
        return write(*arguments)

    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY))
        logger = logging.getLogger("blockfed")
        replacements = [
            (time, "time", get_unix_time),
            (secrets, "token_bytes", isolate_random_function("randbytes")),
            (random, "random", isolate_random_function("random")),
            (random, "uniform", isolate_random_function("uniform")),
            (tempfile, "_name_sequence", map(str, itertools.count())),
            (os, "listdir", lambda path: sorted(list_directory(path))),
            (os, "pwrite", partial(write_if_space, os.pwrite)),
            (chunk_io, "IS_NATIVE", chunk_io.IS_NATIVE and is_native),
            (os, "fsync", lambda descriptor: scheduler.running_loop.node.sync_file(descriptor)),
            (os, "fdatasync", lambda descriptor: os.fsync(descriptor)),
            (shutil, "disk_usage", lambda _: DISK_USAGE),
            (logger, "handlers", [_TraceHandler(scheduler, directory)]),
            (logger, "propagate", False),
        ]
        if chunk_io.IS_NATIVE:
            write_chunk = partial(write_if_space, chunk_io._chunk_io.write_chunk)
            replacements.append((chunk_io._chunk_io, "write_chunk", write_chunk))
        for owner, name, value in replacements:
            stack.enter_context(mock.patch.object(owner, name, value, create=name == "fdatasync"))
        stack.callback(logger.setLevel, logger.level)
        logger.setLevel(logging.INFO)
        stack.callback(random.setstate, random.getstate())
        random.seed(scheduler.random.getrandbits(64))
        stack.callback(scheduler.close)
        yield Path(directory)
