"""The production `Client` in virtual time. The test's thread is its caller.

While the caller blocks, the scheduler runs. The client's thread is a simulated process.
"""

import asyncio
import builtins
import concurrent.futures
import contextlib
import io
import math
import os
import threading
from functools import partial
from types import SimpleNamespace
from unittest import mock

from blockfed.client import session
from blockfed.client.connection import Connection
from blockfed.protocol.membership import ADD_SITES, SiteBatch, SiteRecord
from blockfed.protocol.rpc import Role
from blockfed.site import client as client_module
from blockfed.transport.leader import LeaderClient
from tests.deterministic.cluster import Cluster, Node, create_federation
from tests.deterministic.environment import simulate_environment
from tests.deterministic.loop import Scheduler

MAX_WAIT_SECONDS = 300  # for a call without a timeout


class ClientSimulation:
    def __init__(self, scheduler, directory, config):
        self.scheduler, self.cluster = scheduler, Cluster(scheduler, directory, config)
        self._is_caller_running = True
        self._operator = Node(self.cluster, Role.OPERATOR, "operator", _wait_forever)
        self.node = Node(self.cluster, Role.SITE, config.probe.site_names[0], _wait_forever)
        for node in (self._operator, self.node):
            node.start()
        self._leader = LeaderClient(self._operator.network, self.cluster.replica_addresses)
        modalities = config.probe.get_modalities(name := self.node.name)
        site = SiteRecord(name=name, credential_id=name, modalities=modalities)
        self.call_as_operator(ADD_SITES, SiteBatch(sites=[site]))

    def wait_until(self, condition, timeout=None):
        """Block the caller until `condition()` is true, or for `timeout` seconds."""
        scheduler, finished = self.scheduler, _Condition(condition)
        seconds = MAX_WAIT_SECONDS if timeout is None else timeout
        scheduler.call_later(seconds, finished.expire)
        self._is_caller_running = False
        try:
            scheduler.run_until(finished)
        finally:
            self._is_caller_running = True
        assert not scheduler.failures, "\n".join(scheduler.failures)
        assert timeout is not None or condition(), f"the caller blocks for over {seconds} s"

    def call_as_operator(self, endpoint, request):
        task = self._operator.loop.create_task(self._leader.call(endpoint, request))
        self.wait_until(task.done)
        return task.result()

    @contextlib.contextmanager
    def stall_disk(self, seconds, *, blocks_loop, delays_jobs=True):
        """Delay the jobs of the client's threads, and each file that the caller accesses."""
        ends_at, caller = self.scheduler.now + seconds, threading.current_thread()

        def open_file(function, *arguments, **options):
            if self._is_caller_running and threading.current_thread() is caller:
                self.wait_until(lambda: False, max(0, ends_at - self.scheduler.now))
            return function(*arguments, **options)

        def draw_latency():
            return max(1e-4, delays_jobs * (ends_at - self.scheduler.now))

        if blocks_loop:
            self.node.loop.paused_until = ends_at
        with contextlib.ExitStack() as stack:
            stack.enter_context(mock.patch.object(self.node.disk, "draw_latency", draw_latency))
            for owner, name in ((builtins, "open"), (io, "open"), (os, "open"), (os, "stat")):
                function = partial(open_file, getattr(owner, name))
                stack.enter_context(mock.patch.object(owner, name, function))
            yield

    @contextlib.contextmanager
    def open_client(self):
        simulation, loop, caller = self, self.node.loop, threading.current_thread()

        class Future(concurrent.futures.Future):
            """Threads that earlier tests left also get this class, and must wait in real time."""

            def exception(self, timeout=None):
                if threading.current_thread() is not caller:
                    return super().exception(timeout)
                simulation.wait_until(self.done, timeout)
                return super().exception(0)

            def result(self, timeout=None):
                if threading.current_thread() is not caller:
                    return super().result(timeout)
                if not self.done():
                    simulation.wait_until(self.done, timeout)
                return super().result(0)

        class Thread:
            def __init__(self, target, **_):
                self._target = target

            def start(self):
                with mock.patch.object(asyncio, "run", loop.create_task):
                    self._task = self._target()

            def join(self, timeout=None):
                simulation.wait_until(self._task.done, timeout)

        loop.call_soon_threadsafe, loop.set_default_executor = loop.call_soon, lambda _: None
        network = _ClientNetwork(self.node)
        connection = Connection(federation="probe", replicas=self.cluster.replica_addresses)
        clock = SimpleNamespace(monotonic=loop.time)
        replacements = [
            (concurrent.futures, "Future", Future),
            (session, "Future", Future),
            (session, "threading", SimpleNamespace(**vars(threading) | {"Thread": Thread})),
            (session, "time", clock),
            (client_module, "time", clock),
            (client_module, "exit_handlers", set()),
            (session, "open_network", lambda _: (network, connection)),
            # A simulated node has no certificate.
            (session.Renewer, "run", _wait_forever),
            (session, "watch_directory", _wait_forever),
            (session.AnnouncementFollower, "run", _wait_forever),
        ]
        with contextlib.ExitStack() as stack:
            for owner, name, value in replacements:
                stack.enter_context(mock.patch.object(owner, name, value))
            yield client_module.Client(self.node.disk.directory, training_script=False)


class _Condition:
    def __init__(self, function):
        self._function, self._is_expired = function, False

    def expire(self):
        self._is_expired = True

    def __bool__(self):
        return self._is_expired or self._function()


class _ClientNetwork(contextlib.AsyncExitStack):
    threads = ()

    def __init__(self, node):
        super().__init__()
        self.credentials = SimpleNamespace(peer=node.peer)
        network = node.network
        self.call, self.upload, self.download = network.call, network.upload, network.download
        self.has_long_path = network.has_long_path


async def _wait_forever(*_):
    await asyncio.Event().wait()


@contextlib.contextmanager
def simulate_client(config, seed=0):
    """Yield a simulation and its client."""
    create_federation(config.probe)  # on the real disk and clock
    scheduler = Scheduler(seed)
    with simulate_environment(scheduler, is_native=False) as directory:
        simulation = ClientSimulation(scheduler, directory, config)
        with simulation.open_client() as client:
            yield simulation, client


def silence_links(simulation, nodes):
    """Drop every packet between the client and `nodes`."""
    for node in nodes:
        for link in ((simulation.node, node), (node, simulation.node)):
            simulation.cluster.fabric.blocked_until[link] = math.inf
