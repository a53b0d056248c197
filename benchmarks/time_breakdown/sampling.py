"""Reads the kernel's counters for a process tree, and classifies the samples of `perf`."""

import contextlib
import mmap
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

PERF_FREQUENCY = 19
PERF_OPTIONS = ("-q", "-N", "-B", "-e", "cpu-clock", "-k", "monotonic", "-g", "--kernel-callchains")
ROLE_PATTERNS = {
    "sites": r"-m blockfed\.simulation\.site_process ",
    "workers": r"-m blockfed worker ",
    "replicas": r"-m blockfed replica ",
    "etcd": r"^\S*etcd\S* --name",
}
# The first match counts: on a kernel sample's call chain, or on a user sample's symbol and library.
KERNEL_PATTERNS = {
    "page faults": re.compile(r"handle_mm_fault|page_fault|madvise"),
    "socket": re.compile(r"tcp_|sock_|net_rx|epoll"),
    "file I/O": re.compile(r"vfs_|ext4_|xfs_|blk_|filemap_|iomap_|path_openat"),
    "other": re.compile(""),
}
USER_PATTERNS = {
    "TLS": re.compile(r"_rust\.abi3|libssl|libcrypto|_records\.abi3|/_ssl\."),
    "checksums": re.compile(r"blake3|xxhash"),
    "fold and codec": re.compile(r"_lossless\.|_native\.|_ternary\.|numpy"),
    "memory copies": re.compile(r"mem(move|cpy|set)"),
    "Python": re.compile(r"libpython|bin/python|pydantic|lib-dynload"),
    "other": re.compile(""),
}
CPU_CATEGORIES = tuple(dict.fromkeys([*USER_PATTERNS, *KERNEL_PATTERNS]))


def read_text(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 1 << 16).decode()
    finally:
        os.close(descriptor)


class ProcessReader:
    def __init__(self):
        self._thread_times = {}  # by process and thread, including threads that have ended

    def read_sample(self, pid):
        times, states, wait_channels = self._thread_times.setdefault(pid, {}), Counter(), []
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            directory = f"/proc/{pid}/task/{thread_id}"
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                times[thread_id] = [
                    int(n) / 1e9 for n in read_text(f"{directory}/schedstat").split()
                ]
                states[state := read_text(f"{directory}/stat").rpartition(") ")[2][0]] += 1
                if state == "D":
                    wait_channels.append(read_text(f"{directory}/wchan"))
        io = dict(line.split(": ") for line in read_text(f"/proc/{pid}/io").splitlines())
        resident_pages, shared_pages = map(int, read_text(f"/proc/{pid}/statm").split()[1:3])
        return {
            "time": time.monotonic(),
            "anonymous_bytes": (resident_pages - shared_pages) * mmap.PAGESIZE,
            "state": "R" if states["R"] else "D" if states["D"] else "S",
            "wait_channels": wait_channels,
            "cpu_seconds": sum(values[0] for values in times.values()),
            "queue_seconds": sum(values[1] for values in times.values()),
            "disk_bytes": int(io["read_bytes"]) + int(io["write_bytes"]),
        }


class Sampler:
    """A field of a sample is a cumulative counter, or else the state at the sample's `time`."""

    def __init__(self, root_pid):
        self.processes = {}
        self.machine_samples = []
        self._root = psutil.Process(root_pid)
        self._reader = ProcessReader()
        self._cores = os.sched_getaffinity(0)

    def discover_processes(self):
        with contextlib.suppress(psutil.Error):
            for child in [self._root, *self._root.children(recursive=True)]:
                with contextlib.suppress(psutil.Error):
                    if command := " ".join(child.cmdline()):
                        roles = (r for r, p in ROLE_PATTERNS.items() if re.search(p, command))
                        process = self.processes.setdefault(child.pid, {"samples": []})
                        role = "other" if child == self._root else next(roles, "other")
                        process.update(pid=child.pid, role=role, name=Path(command).name)

    def record_samples(self):
        for pid, process in self.processes.items():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                process["samples"].append(self._reader.read_sample(pid))
        self.machine_samples.append(self._read_machine())

    def _read_machine(self):
        core_times = [t for i, t in enumerate(psutil.cpu_times(percpu=True)) if i in self._cores]
        sample = {
            "time": time.monotonic(),
            "idle_seconds": sum(times.idle + times.iowait for times in core_times),
            "steal_seconds": sum(times.steal for times in core_times),
            "disk_busy_seconds": psutil.disk_io_counters().busy_time / 1e3,
            "sampler_cpu_seconds": time.process_time(),
            "available_memory_bytes": psutil.virtual_memory().available,
            "free_disk_bytes": shutil.disk_usage(tempfile.gettempdir()).free,
        }
        for resource in ("cpu", "io", "memory"):
            total = re.search(r"total=(\d+)", read_text(f"/proc/pressure/{resource}"))
            sample[f"{resource}_pressure_seconds"] = int(total[1]) / 1e6
        return sample


def build_perf_command(data_path):
    return ["perf", "record", *PERF_OPTIONS, "-F", str(PERF_FREQUENCY), "-o", str(data_path), "--"]


def classify_frames(frames):
    """Return the CPU category of `frames`, each "ADDRESS SYMBOL (LIBRARY)", innermost first."""
    is_kernel = "[kernel" in frames[0]
    patterns, text = (
        (KERNEL_PATTERNS, " ".join(frames)) if is_kernel else (USER_PATTERNS, frames[0])
    )
    return next(name for name, pattern in patterns.items() if pattern.search(text))


def read_profile(data_path):
    """Return the process ID, time, category and symbol of each sample."""

    def read_samples(*options):
        command = ["perf", "script", "-i", data_path, "-F", "pid,time,ip,sym,dso", *options]
        return subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL)

    # A user sample has an empty call chain, so its symbol comes from a second pass.
    call_chains = {}
    for block in re.split(r"\n(?= *\d+ +[\d.]+:)", read_samples()):
        header, *frames = block.strip().splitlines() or [""]
        call_chains[tuple(header.split()[:2])] = frames
    samples = []
    for line in read_samples("--hide-call-graph").splitlines():
        pid, timestamp, frame = line.split(maxsplit=2)
        category = classify_frames([frame, *call_chains.get((pid, timestamp), ())])
        samples.append((int(pid), float(timestamp.rstrip(":")), category, frame.split()[1]))
    return samples
