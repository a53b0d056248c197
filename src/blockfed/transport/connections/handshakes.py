"""Bounds the connections whose peer has not proved an identity, or that are being closed."""

import asyncio
import time

MAX_PENDING_HANDSHAKES = 8192  # of up to 70 kB each


class PendingHandshakes:
    """Past the limit, the host with the most connections loses its oldest one."""

    def __init__(self, descriptor_count: int) -> None:
        self._limit = min(MAX_PENDING_HANDSHAKES, descriptor_count // 2)
        self._hosts: dict[asyncio.Task[None], str] = {}
        self._tasks_by_host: dict[str, dict[asyncio.Task[None], float]] = {}  # start times, sorted

    def add_task(self, task: asyncio.Task[None], host: str) -> None:
        self._hosts[task] = host
        self._tasks_by_host.setdefault(host, {})[task] = time.monotonic()
        task.add_done_callback(self.remove_task)
        if len(self._hosts) > self._limit:
            most_tasks = max(self._tasks_by_host.values(), key=len)
            self._evict_task(next(iter(most_tasks)))

    def evict_expired_tasks(self, timeout: float) -> None:
        for task, host in list(self._hosts.items()):  # oldest first
            if time.monotonic() - self._tasks_by_host[host][task] < timeout:
                return
            self._evict_task(task)

    def remove_task(self, task: asyncio.Task[None]) -> None:
        if (host := self._hosts.pop(task, None)) is not None:
            del self._tasks_by_host[host][task]
            if not self._tasks_by_host[host]:
                del self._tasks_by_host[host]

    def _evict_task(self, task: asyncio.Task[None]) -> None:
        self.remove_task(task)
        task.cancel()
