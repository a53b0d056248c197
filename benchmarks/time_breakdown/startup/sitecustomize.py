"""Traces every request of a process that has this directory on its PYTHONPATH.

Each event is one write to a file of its process, because site processes end with SIGKILL.
"""

import contextlib
import json
import os
import time
from pathlib import Path

from upload_variants import install_variants

from blockfed.protocol.sites import SubmitRequest, UpdateState
from blockfed.transport.http.client import HttpNetwork

TRACE_PATH = Path(os.environ["TIME_BREAKDOWN_DIRECTORY"], f"{os.getpid()}.jsonl")
DESCRIPTOR = os.open(TRACE_PATH, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
ARGUMENTS = Path("/proc/self/cmdline").read_text().split("\0")


def write_event(event):
    os.write(DESCRIPTOR, json.dumps(event).encode() + b"\n")


@contextlib.contextmanager
def trace_span(caller, target, path, **fields):
    event = {"caller": caller, "target": target, "path": path, "start": time.monotonic()}
    event |= fields
    try:
        yield event
    except BaseException as error:
        event["error"] = str(getattr(error, "code", type(error).__name__))
        raise
    finally:
        write_event(event | {"end": time.monotonic(), "pid": os.getpid()})


def trace_request(network, address, endpoint):
    return trace_span(network.credentials.peer.name, address.node, endpoint.path, host=address.host)


def install_network_hooks():
    call, upload, download = HttpNetwork.call, HttpNetwork.upload, HttpNetwork.download

    async def trace_call(self, address, endpoint, request, timeout):
        if endpoint.path == "/v1/home":  # `trace_home_call` covers all requests of one call
            return await call(self, address, endpoint, request, timeout)
        reply = call(self, address, endpoint, request, timeout)
        return await trace_reply(self, address, endpoint, request, reply)

    async def trace_home_call(self, address, route, endpoint, request, timeout):
        reply = call_worker(self, address, route, endpoint, request, timeout)
        network = getattr(self._network, "_network", self._network)  # inside a simulated link
        return await trace_reply(network, address, endpoint, request, reply)

    async def trace_reply(network, address, endpoint, request, pending_reply):
        with trace_request(network, address, endpoint) as event:
            if is_submission := isinstance(request, SubmitRequest):
                if UpdateState.ACCEPTED in request.wait_while:
                    event["path"] += " (outcome)"
                elif request.completion:
                    event["path"] += " (acceptance)"
                else:
                    event["path"] += " (admission)" if request.wait_while else " (stall check)"
            if members := getattr(request, "members", None):
                event["member_count"] = len(members)
            reply = await pending_reply
            if is_submission:
                event["state"] = reply.state
            return reply

    async def trace_upload(self, address, endpoint, request, frames, timeout):
        with trace_request(self, address, endpoint):
            return await upload(self, address, endpoint, request, frames, timeout)

    @contextlib.asynccontextmanager
    async def trace_download(self, address, endpoint, request, timeout):
        with trace_request(self, address, endpoint):
            async with download(self, address, endpoint, request, timeout) as reader:
                yield reader

    HttpNetwork.call, HttpNetwork.upload = trace_call, trace_upload
    HttpNetwork.download = trace_download
    with contextlib.suppress(ImportError):  # the previous release has no home workers
        from blockfed.transport.home import HomeClient

        call_worker, HomeClient._call_worker = HomeClient._call_worker, trace_home_call


def install_state_hook(method_name):
    from blockfed.server.coordinator.state.state_store import StateStore

    method, node = getattr(StateStore, method_name), Path(ARGUMENTS[-2]).name

    async def trace_method(*arguments, **keywords):
        with trace_span(node, node, method_name):
            return await method(*arguments, **keywords)

    setattr(StateStore, method_name, trace_method)


def install_driver_hook():
    from blockfed.simulation.driver import Driver

    evaluate_round = Driver._evaluate_round

    def describe_site(plan, result):
        return result.model_dump(mode="json", exclude={"fetch", "outcome"}) | {
            "name": plan.name,
            "fetched_at": result.fetch and result.fetch.finished_at,
            "block_count": len(plan.example_counts),
            "link_seconds": plan.transfer_seconds + plan.download_seconds,
            "has_injected_crash": plan.crash_fraction is not None,
        }

    async def trace_round(self, committed):
        report = await evaluate_round(self, committed)
        results = self._collector.results[committed.start.number]
        sites = [
            describe_site(p, results[p.index]) for p in self._on_time_sites if p.index in results
        ]
        times = {"start": committed.start.start_at, "committed_at": committed.committed_at}
        write_event(times | {"report": report.model_dump(mode="json"), "sites": sites})
        return report

    Driver._evaluate_round = trace_round


write_event({"arguments": ARGUMENTS, "clock_offset_seconds": time.time() - time.monotonic()})
install_network_hooks()
if "replica" in ARGUMENTS:
    install_state_hook("record_batch")
    install_state_hook("commit_version")
    if variants := os.environ.get("UPLOAD_VARIANTS"):
        install_variants(variants.split(","))
elif "simulate" in ARGUMENTS:
    install_driver_hook()
