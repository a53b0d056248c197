"""The site processes of `interfaces.py`. Each prints its measurements as JSON. Needs Linux."""

import contextlib
import json
import os
import re
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

TCP_BYTE_COUNTS = struct.Struct("120xQQ")  # tcpi_bytes_acked and tcpi_bytes_received
DELTA_SCALE = 3e-4  # relative to the weights, as in real training; it decides the compression
IDLE_SECONDS = 1  # lets the servers finish storing the previous version


def read_memory_bytes(key):
    return int(re.search(rf"{key}:\s+(\d+)", Path("/proc/self/status").read_text())[1]) << 10


def count_tcp_bytes():
    """Return the bytes that each open connection has moved in both directions, TLS included."""
    counts = {}
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if (target := os.readlink(f"/proc/self/fd/{name}")).startswith("socket:"):
                with socket.socket(fileno=os.dup(int(name))) as connection:
                    info = connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 136)
                counts[target] = sum(TCP_BYTE_COUNTS.unpack(info))
    return counts


class Recorder:
    def __init__(self):
        self.measurements = {}
        self.user_bytes = read_memory_bytes("VmRSS")

    @contextlib.contextmanager
    def measure_step(self, label):
        time.sleep(IDLE_SECONDS)
        Path("/proc/self/clear_refs").write_text("5")  # resets the peak
        tcp_bytes = count_tcp_bytes()
        started_at, cpu_seconds = time.perf_counter(), time.process_time()
        yield
        self.measurements[label] = {
            "seconds": time.perf_counter() - started_at,
            "cpu_seconds": time.process_time() - cpu_seconds,
            "peak_bytes": read_memory_bytes("VmHWM") - self.user_bytes,
            "tcp_bytes": sum(n - tcp_bytes.get(key, 0) for key, n in count_tcp_bytes().items()),
        }


@contextlib.contextmanager
def run_busy_thread():
    """Run pure Python, the worst case for the client's thread, which competes for the GIL."""
    is_running = True

    def run_busy_loop():
        while is_running:
            pass

    (thread := threading.Thread(target=run_busy_loop)).start()
    try:
        yield
    finally:
        is_running = False
        thread.join()


def measure_client(site_directory, context=contextlib.nullcontext):
    import numpy as np

    from blockfed import Client

    deltas = DELTA_SCALE * np.random.default_rng(1).standard_normal(1_000_003, "f4")
    recorder = Recorder()
    with Client(site_directory) as client:
        with recorder.measure_step("Client: fetch 0"):
            version = client.fetch_version()
        tensors = {name: np.ones_like(tensor) for name, tensor in version.tensors.items()}
        recorder.user_bytes += sum(tensor.nbytes for tensor in tensors.values())
        counts = dict.fromkeys(version.block_revisions, 1)
        for round_number in (1, 2, 3):
            for name, tensor in tensors.items():
                tensor[:] = version.tensors[name] + np.resize(deltas[: tensor.size], tensor.shape)
            with recorder.measure_step(f"Client: submit {round_number}"), context():
                submission = client.submit_update(version, tensors, counts)
            number, version = submission.wait().version_number, None
            with recorder.measure_step(f"Client: fetch {round_number}"), context():
                version = client.fetch_version(number)
            for name, tensor in tensors.items():
                actual, expected = (t[::101].astype("f4") for t in (version.tensors[name], tensor))
                tolerance = 0 if tensor.itemsize == 4 else 2**-6  # for the rounding to 16 bits
                np.testing.assert_allclose(actual, expected, tolerance, DELTA_SCALE / 5)
    return recorder.measurements


def measure_adapter(site_directory):
    import torch

    from blockfed import Client
    from blockfed.torch import join_federation

    torch.set_num_threads(2)
    model = torch.nn.ModuleDict()
    with Client(site_directory) as client:
        for name, tensor in client.get_schema().tensors.items():
            if tensor.block not in model:
                model[tensor.block] = torch.nn.Module()
            dtype = torch.bfloat16 if tensor.dtype == "BF16" else torch.float32
            parameter = torch.nn.Parameter(torch.ones(tensor.shape, dtype=dtype))
            parameter.grad = torch.ones_like(parameter)
            model[tensor.block].register_parameter(name.partition(".")[2], parameter)
    optimizer, recorder = torch.optim.SGD(model.parameters(), lr=0.1), Recorder()
    with contextlib.closing(join_federation(model, site_directory)) as rounds:
        with recorder.measure_step("adapter: start, cached"):
            training_round = next(rounds)
        sum(value.dot(torch.rand_like(value)) for value in model.parameters()).backward()
        optimizer.step()
        with recorder.measure_step("adapter: submit"):
            submission = training_round.submit({"examples": 1})
        submission.wait()
        with recorder.measure_step("adapter: next round"):
            next(rounds)
    return recorder.measurements


def measure_command(*arguments):
    """This process imports little, because a child's peak memory starts at its parent's."""
    started_at = time.perf_counter()
    command = [sys.executable, "-m", "blockfed", *arguments]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise SystemExit(f"{command} failed")
    return {
        "seconds": time.perf_counter() - started_at,
        "cpu_seconds": usage.ru_utime + usage.ru_stime,
        "peak_bytes": usage.ru_maxrss << 10,
    }


def write_trained_file(fetched_path, trained_path):
    from blockfed.storage.model_file import ModelFile, write_safetensors

    base = ModelFile(Path(fetched_path))
    write_safetensors(Path(trained_path), base.headers, lambda key: base[key] + 0.1, base.metadata)


STEPS = {
    "client": measure_client,
    "busy-client": lambda site_directory: measure_client(site_directory, run_busy_thread),
    "adapter": measure_adapter,
    "command": measure_command,
    "train": write_trained_file,
}

if __name__ == "__main__":
    print(json.dumps(STEPS[sys.argv[1]](*sys.argv[2:])))
