"""Keeps site processes running, and restarts the ones that are killed."""

import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Self

from blockfed.errors import BlockfedError
from blockfed.testing.faults.plan import RunDirectory
from blockfed.testing.history.events import OBSERVER


class Load:
    def __init__(
        self,
        run_directory: RunDirectory,
        sites: Sequence[str],
        on_start: Callable[[str, int], None] | None = None,
    ) -> None:
        """`on_start` receives each site's name and the ID of its new process group."""
        self._on_start = on_start
        self._run_directory = run_directory
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._is_aborted = False
        self._stopped_sites: Sequence[str] = ()
        self._lock = threading.Condition()
        self._threads = {s: threading.Thread(target=self._supervise_site, args=[s]) for s in sites}

    def __enter__(self) -> Self:
        for site, thread in self._threads.items():
            self._run_directory.get_stop_path(site).unlink(missing_ok=True)
            thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        with self._lock:
            self._is_aborted = True
            for process in self._processes.values():
                process.kill()
        for thread in self._threads.values():
            thread.join()

    def signal_site(self, site: str, signal_number: int) -> None:
        self._processes[site].send_signal(signal_number)

    @contextmanager
    def stop_sites(self, sites: Sequence[str]) -> Iterator[None]:
        """Kill the processes of `sites`, and restart them only on exit."""
        with self._lock:
            self._stopped_sites = sites
            for site in sites:
                self._processes[site].kill()
        try:
            yield
        finally:
            with self._lock:
                self._stopped_sites = ()
                self._lock.notify_all()

    def finish(self) -> None:
        """Let every site learn its last outcome, and then let the observer make the final read."""
        timeout = 2 * self._run_directory.read_plan().call_timeout_seconds
        deadline = time.monotonic() + timeout
        for sites in (self._threads.keys() - {OBSERVER}, self._threads.keys() & {OBSERVER}):
            for site in sites:
                self._run_directory.get_stop_path(site).touch()
            for site in sites:
                self._threads[site].join(deadline - time.monotonic())
                if (status := self._processes[site].returncode) != 0:
                    raise BlockfedError(f"{site} has exit status {status}; expected 0")

    def _supervise_site(self, site: str) -> None:
        module = "blockfed.testing.faults.workload"
        command = [sys.executable, "-P", "-m", module, str(self._run_directory.path), site]
        environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
        while True:
            with self._lock:
                self._lock.wait_for(lambda: site not in self._stopped_sites)
                if self._is_aborted:
                    return
                with (self._run_directory.sites_directory / site / "log.txt").open("ab") as log:
                    process = subprocess.Popen(
                        command,
                        stderr=log,
                        env=environment,
                        process_group=0 if self._on_start else None,
                    )
                self._processes[site] = process
                if self._on_start:
                    self._on_start(site, process.pid)
            if process.wait() != -signal.SIGKILL:
                return
