"""Trains through one interface, and prints the seconds of each round's phases as a line of JSON.

Idle connections are closed before each round, and those to the workers again before the commit, as
they are in rounds of ten minutes. Each version is compared with the site's update.
"""

import asyncio
import contextlib
import json
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from blockfed import Client
from blockfed.client.fetch import VersionFetcher
from blockfed.site.submission.upload import UpdateSender
from blockfed.transport.http.pool import ConnectionPool

TENSOR_VALUE_COUNT, STEP_SCALE, SAMPLE_STRIDE = 5_000_000, 3e-4, 1009
TOLERANCES = {"lossless": 1e-3, "int4": 0.35, "ternary": 0.9}  # of the step's norm
COUNTS = {"model": 100}
# `start` includes the encoding and the declaration, and `commit` the fold and the offer.
PHASES = ("start", "upload", "commit", "download", "finish")


class RoundTimer:
    def __init__(self, encoding: str, interface: str) -> None:
        self._tolerance, self._interface = TOLERANCES[encoding], interface
        self._pools: list[ConnectionPool] = []
        self._times: list[float] = []
        self._time_method(UpdateSender, "_upload_chunks")
        self._time_method(VersionFetcher, "_download_chunks")
        create_pool, wait_until_accepted = ConnectionPool.__init__, UpdateSender.wait_until_accepted

        def register_pool(pool, *arguments, **keywords):
            create_pool(pool, *arguments, **keywords)
            self._pools.append(pool)

        async def wait_and_disconnect(sender):
            await wait_until_accepted(sender)
            if sender.state == "accepted":  # otherwise the commit did not wait for a deadline
                self._close_idle_connections("worker")
                await asyncio.sleep(0.01)

        ConnectionPool.__init__ = register_pool
        UpdateSender.wait_until_accepted = wait_and_disconnect

    def start_round(self, tensors) -> None:
        self._expected = {name: values[::SAMPLE_STRIDE].copy() for name, values in tensors.items()}
        self._close_idle_connections("")
        time.sleep(1)
        self._times = [time.monotonic()]

    def finish_round(self, tensors) -> None:
        times = [*self._times, time.monotonic()]
        errors = [tensors[name][::SAMPLE_STRIDE] - x for name, x in self._expected.items()]
        error = np.sqrt(np.mean(np.square(errors))) / STEP_SCALE
        assert error < self._tolerance, error
        seconds = dict(zip(PHASES, np.diff(times), strict=True)) | {"total": times[-1] - times[0]}
        rounded = {phase: round(float(value), 2) for phase, value in seconds.items()}
        print(json.dumps({"interface": self._interface, **rounded}), flush=True)

    def _time_method(self, owner: type, name: str) -> None:
        method = getattr(owner, name)

        async def run_method(*arguments, **keywords):
            self._times.append(time.monotonic())
            result = await method(*arguments, **keywords)
            self._times.append(time.monotonic())
            return result

        setattr(owner, name, run_method)

    def _close_idle_connections(self, node_prefix: str) -> None:
        def close_stream(pool, streams, stream):
            if stream in streams:
                streams.remove(stream)
                pool._close_stream(stream)

        for pool in self._pools:
            for address, streams in list(pool._idle_streams.items()):
                for stream in list(streams) if address.node.startswith(node_prefix) else ():
                    loop = pool._slots[stream].loop
                    loop.call_soon_threadsafe(close_stream, pool, streams, stream)


def count_tensors(options: SimpleNamespace) -> int:
    return round(options.gigabytes * 1e9 / 4 / TENSOR_VALUE_COUNT)


def generate_steps(count: int) -> list[np.ndarray]:
    values = np.random.default_rng().standard_normal(TENSOR_VALUE_COUNT + count, np.float32)
    values *= STEP_SCALE
    return [values[offset:][:TENSOR_VALUE_COUNT] for offset in range(count)]


def run_client(options: SimpleNamespace, directory: Path, timer: RoundTimer) -> None:
    with Client(directory) as client:
        version = client.fetch_version()
        for _ in range(options.rounds):
            for name, step in zip(
                version.tensors, generate_steps(len(version.tensors)), strict=True
            ):
                version.tensors[name] += step
            timer.start_round(version.tensors)
            submission = client.submit_update(version, version.tensors, COUNTS)
            number, version = version.number, None
            version = client.wait_for_version(number)
            timer.finish_round(version.tensors)
            submission.wait()


def build_module(options: SimpleNamespace):
    """Return a module, a function that trains it for one step, and views of its tensors."""
    import torch

    module, count = torch.nn.Module(), count_tensors(options)
    for index in range(count):
        module.register_parameter(f"t{index}", torch.nn.Parameter(torch.zeros(TENSOR_VALUE_COUNT)))
    optimizer = torch.optim.SGD(module.parameters(), lr=1)

    def train_step() -> None:
        for parameter, step in zip(module.parameters(), generate_steps(count), strict=True):
            parameter.grad = torch.from_numpy(step)
        optimizer.step()

    return module, train_step, {name: x.detach().numpy() for name, x in module.named_parameters()}


def run_federation(options: SimpleNamespace, directory: Path, timer: RoundTimer) -> None:
    from blockfed.torch import join_federation

    module, train_step, tensors = build_module(options)
    with contextlib.closing(join_federation(module, directory)) as rounds:
        training_round = next(rounds)
        for _ in range(options.rounds):
            train_step()
            timer.start_round(tensors)
            training_round.submit(COUNTS)
            training_round = next(rounds)
            timer.finish_round(tensors)


def run_continuous(options: SimpleNamespace, directory: Path, timer: RoundTimer) -> None:
    """No step follows a snapshot, so that the merged module equals the version."""
    from blockfed.torch import join_continuously

    module, train_step, tensors = build_module(options)
    with join_continuously(module, directory, COUNTS, steps_per_round=1) as site:
        for _ in range(options.rounds):
            train_step()
            timer.start_round(tensors)
            number = site.base_version
            site.finish_step(example_count=COUNTS["model"])
            site._runner.progress.transfer.result.result()
            site.finish_step(example_count=COUNTS["model"])
            assert site.base_version > number
            timer.finish_round(tensors)


def main() -> None:
    settings, interface, directory = sys.argv[1:]
    options = SimpleNamespace(**json.loads(settings))
    loops = {"client": run_client, "federation": run_federation, "continuous": run_continuous}
    loops[interface](options, Path(directory), RoundTimer(options.encoding, interface))


if __name__ == "__main__":
    main()
