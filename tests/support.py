"""What the tests of real clusters share."""

import asyncio
import contextlib
import subprocess
import sys
import time
from functools import partial

import psutil
from safetensors.numpy import save_file

from blockfed.protocol.home.messages import CALL_HOME
from blockfed.protocol.sites import Grant
from blockfed.transport.home import HomeClient
from blockfed.transport.http.client import HttpNetwork


def write_init_inputs(directory, config_text, tensors, metadata=None):
    """Write the two inputs of `blockfed init`, and return their paths."""
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(config_text)
    save_file(tensors, model_path, metadata)
    return config_path, model_path


def intercept_calls(monkeypatch, intercept):
    """Have `intercept(network, endpoint, request, send)` replace each call that this process sends.

    It sees a call through a home worker as that call. `send()` returns the real reply.
    """
    call, call_worker = HttpNetwork.call, HomeClient._call_worker

    async def intercept_call(network, address, endpoint, request, timeout):
        send = partial(call, network, address, endpoint, request, timeout)
        is_wrapped = endpoint is CALL_HOME
        return await (send() if is_wrapped else intercept(network, endpoint, request, send))

    async def intercept_home_call(client, address, route, endpoint, request, timeout):
        send = partial(call_worker, client, address, route, endpoint, request, timeout)
        return await intercept(client._network, endpoint, request, send)

    monkeypatch.setattr(HttpNetwork, "call", intercept_call)
    monkeypatch.setattr(HomeClient, "_call_worker", intercept_home_call)


def record_home_replies(monkeypatch):
    """Return the growing list of the paths that this process's home workers have answered."""
    paths, call_worker = [], HomeClient._call_worker

    async def record_reply(client, address, route, endpoint, *arguments):
        reply = await call_worker(client, address, route, endpoint, *arguments)
        paths.append(endpoint.path)
        return reply

    monkeypatch.setattr(HomeClient, "_call_worker", record_reply)
    return paths


def build_command(*arguments):
    return [sys.executable, "-m", "blockfed", *map(str, arguments)]


def run_blockfed(*arguments, **options):
    """Run the command to its end. Whatever its exit status, it must print no traceback."""
    result = subprocess.run(build_command(*arguments), capture_output=True, text=True, **options)
    assert "Traceback" not in result.stdout + result.stderr, result.stderr
    return result


def wait_until(condition, timeout=30):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {timeout} s"
        time.sleep(0.05)


async def wait_until_async(condition, timeout=30):
    async with asyncio.timeout(timeout):
        while not condition():
            await asyncio.sleep(0.005)


def pause_completely(node):
    """SIGSTOP returns at once, while a thread may still be in a call that changes a file."""

    def is_stopped():
        with contextlib.suppress(psutil.NoSuchProcess):
            threads = [psutil.Process(x.id) for process in processes for x in process.threads()]
            return all(thread.status() == psutil.STATUS_STOPPED for thread in threads)

    node.pause()
    parent = psutil.Process(node.pid)
    processes = [parent, *parent.children(recursive=True)]
    wait_until(is_stopped)


def edit_grant(grant, **changes):
    """Return `grant` with other claims and its original signature."""
    content = grant.claims.replace(**changes).model_dump_json()
    return Grant(content=content, signature=grant.signature)
