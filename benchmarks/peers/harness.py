"""Starts one run's processes, samples their CPU time and memory, and computes its figures."""

import collections
import contextlib
import dataclasses
import json
import os
import socket
import subprocess
import time

import numpy as np
import psutil
import workload

from blockfed.testing.ports import HOST, PortReservations

SAMPLE_INTERVAL_SECONDS = 0.1
TIMEOUT_SECONDS = 900
MIN_AVAILABLE_MEMORY_BYTES = 8 << 30
LOG_TAIL_CHARACTERS = 1500


class BenchmarkError(Exception):
    """A system did not complete its run with the expected model."""


def is_port_open(port):
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


class Run:
    """Tracks every descendant of this process. One that runs on `server_cores` is a server."""

    def __init__(self, settings, directory, server_cores, site_cores, memory_limit_gb):
        self.settings = settings
        self.directory = directory
        self.server_cores = server_cores
        self.site_cores = site_cores
        self.ports = PortReservations()
        self.environment = {
            **os.environ,
            "TMPDIR": str(directory),
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
            "PYTHONUNBUFFERED": "1",
            "no_proxy": f"{HOST},localhost",
            workload.SETTINGS_VARIABLE: json.dumps(dataclasses.asdict(settings)),
        }
        self._memory_limit_gb = memory_limit_gb
        self._deadline = time.monotonic() + TIMEOUT_SECONDS
        self._children = {}  # by log name
        self._cpu_seconds = {}  # (role, last reading) by process; an exited process stays
        self._samples = []

    def start_process(self, log_name, command, *, is_server=False):
        cores = ",".join(map(str, self.server_cores if is_server else self.site_cores))
        with open(self.directory / f"{log_name}.log", "wb") as log_file:
            self._children[log_name] = subprocess.Popen(
                ["taskset", "--cpu-list", cores, *map(str, command)],
                cwd=self.directory,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )

    def run_command(self, log_name, command):
        """Run `command` to completion on the site cores."""
        self.start_process(log_name, command)
        self.wait_until(lambda: self._children[log_name].poll() == 0, f"{log_name} to exit")

    def read_log(self, log_name):
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def wait_until(self, condition, description):
        while not condition():
            sample = self._record_sample()
            for log_name, child in self._children.items():
                if child.poll():
                    log_tail = self.read_log(log_name)[-LOG_TAIL_CHARACTERS:]
                    raise BenchmarkError(f"{log_name} exited with {child.returncode}:\n{log_tail}")
            if sample["server_rss"] + sample["site_rss"] > self._memory_limit_gb * 1e9:
                server_gb = sample["server_rss"] / 1e9
                detail = f"--memory-limit-gb={self._memory_limit_gb}, with {server_gb=:.1f}"
                raise BenchmarkError(f"the total RSS exceeded {detail}")
            if psutil.virtual_memory().available < MIN_AVAILABLE_MEMORY_BYTES:
                raise BenchmarkError(f"out of memory while waiting for {description}")
            if time.monotonic() > self._deadline:
                raise BenchmarkError(f"{TIMEOUT_SECONDS=} expired waiting for {description}")
            time.sleep(SAMPLE_INTERVAL_SECONDS)

    def measure_rounds(self):
        """Wait for the verified result, and return the figures of all rounds but the first."""
        self.wait_until(lambda: self._read_events("result"), "the last round")
        self._record_sample()
        max_error = self._read_events("result")[0]["max_error"]
        if not max_error < workload.TOLERANCE:
            raise BenchmarkError(f"{max_error=} in the final model exceeds {workload.TOLERANCE=}")
        events = self._read_events("round")
        end_times = [
            min(event["time"] for event in events if event["round_number"] == number)
            for number in range(1, self.settings.round_count + 1)
        ]
        sample_times = [sample["time"] for sample in self._samples]

        def compute_increments(counter):
            readings = [sample[counter] for sample in self._samples]
            return np.diff(np.interp(end_times, sample_times, readings))

        figures = self.build_figures(
            np.diff(end_times), compute_increments("server_cpu"), compute_increments("site_cpu")
        )
        figures["disk_write_gb"] = np.round(compute_increments("disk_bytes") / 1e9, 2).tolist()
        return figures | self._summarize_timelines(end_times)

    def _summarize_timelines(self, end_times):
        """Return the seconds from each commit until the median and the last site finish a step."""
        figures = collections.defaultdict(list)
        events = self._read_events("timeline")
        for number, end_time in enumerate(end_times, 1):
            timelines = [event["times"] for event in events if event["base"] == number]
            for step in timelines[0] if timelines else ():
                seconds = [times[step] - end_time for times in timelines]
                figures[f"{step}_median"].append(round(float(np.median(seconds)), 2))
                figures[f"{step}_max"].append(round(max(seconds), 2))
        return figures

    def build_figures(self, round_seconds, server_cpu_seconds, site_cpu_seconds):
        """Each argument has one value per measured round."""
        gigabytes = self.settings.round_gigabytes
        figures = {
            "round_seconds": round_seconds,
            "server_cpu_seconds_per_gb": np.divide(server_cpu_seconds, gigabytes),
            "site_cpu_seconds_per_gb": np.divide(site_cpu_seconds, gigabytes),
            "server_peak_rss_gb": [max(sample["server_rss"] for sample in self._samples) / 1e9],
            "load_average": [os.getloadavg()[0]],
        }
        return {name: np.round(values, 2).tolist() for name, values in figures.items()}

    def close(self):
        self.kill_processes()
        self.ports.close()

    def kill_processes(self):
        """Kill the descendants, including those whose parent has exited."""
        processes = self._list_processes()
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        for child in self._children.values():
            child.wait()
        psutil.wait_procs(processes, timeout=10)

    def _list_processes(self):
        return {*self._cpu_seconds, *psutil.Process().children(recursive=True)}

    def _record_sample(self):
        sample = collections.Counter(time=time.monotonic())
        sample["disk_bytes"] = getattr(psutil.disk_io_counters(), "write_bytes", 0)
        for process in self._list_processes():
            with contextlib.suppress(psutil.NoSuchProcess), process.oneshot():
                role = "server" if process.cpu_affinity() == self.server_cores else "site"
                times = process.cpu_times()
                self._cpu_seconds[process] = role, times.user + times.system
                sample[f"{role}_rss"] += process.memory_info().rss
        for role, seconds in self._cpu_seconds.values():
            sample[f"{role}_cpu"] += seconds
        self._samples.append(sample)
        return sample

    def _read_events(self, kind):
        with open(self.settings.event_path, "a+") as event_file:
            event_file.seek(0)
            events = [json.loads(line) for line in event_file if line.endswith("\n")]
        return [event for event in events if event["kind"] == kind]
