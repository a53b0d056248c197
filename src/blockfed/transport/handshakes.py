"""Bounds the connections whose peer has not proved an identity, or that are being closed."""

import asyncio
import resource

MAX_PENDING_HANDSHAKES = 8192  # of up to 70 kB each


class PendingHandshakes:
    """Past the limit, the host with the most connections loses its oldest one."""

    def __init__(self) -> None:
        file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._limit = MAX_PENDING_HANDSHAKES
        if file_limit != resource.RLIM_INFINITY:
            self._limit = min(self._limit, file_limit // 2)
        self._hosts: dict[asyncio.Task[None], str] = {}
        self._tasks_by_host: dict[str, dict[asyncio.Task[None], None]] = {}  # oldest first

    def add_task(self, task: asyncio.Task[None], host: str) -> None:
        self._hosts[task] = host
        self._tasks_by_host.setdefault(host, {})[task] = None
        task.add_done_callback(self.remove_task)
        if len(self._hosts) > self._limit:
            most_tasks = max(self._tasks_by_host.values(), key=len)
            evicted_task = next(iter(most_tasks))
            self.remove_task(evicted_task)
            evicted_task.cancel()

    def remove_task(self, task: asyncio.Task[None]) -> None:
        if (host := self._hosts.pop(task, None)) is not None:
            del self._tasks_by_host[host][task]
            if not self._tasks_by_host[host]:
                del self._tasks_by_host[host]
