"""A history on disk: one file of JSON lines for each process of each actor.

File names are unique, so copying the directories of several machines into one merges them.
"""

import os
import time
from pathlib import Path

from pydantic import TypeAdapter

from blockfed.files import create_directory, sync_directory
from blockfed.testing.history import Event

_EVENT_ADAPTER: TypeAdapter[Event] = TypeAdapter(Event)


class Recorder:
    """Appends the events of one actor durably, so that they survive a crash or a power loss."""

    def __init__(self, directory: Path, actor: str) -> None:
        process_index = len(list(create_directory(directory).glob(f"{actor}.*.jsonl")))
        self._path = directory / f"{actor}.{process_index:06}.jsonl"
        self._path.touch(exist_ok=False)
        sync_directory(directory)
        # time.monotonic() is one clock for all processes of one boot of one machine.
        self._clock = Path("/proc/sys/kernel/random/boot_id").read_text().strip()

    def append(self, event: Event, started_at: float | None = None) -> None:
        """Record that `event` began at the monotonic time `started_at` and has just ended."""
        now = time.monotonic()
        event = event.replace(clock=self._clock, started_at=started_at or now, finished_at=now)
        with self._path.open("ab", buffering=0) as file:
            file.write(event.encode() + b"\n")
            os.fsync(file.fileno())


def read_events(directory: Path, actor: str = "*") -> list[Event]:
    """Return the events under `directory`, without any last line that a crash left incomplete."""
    paths = sorted(directory.rglob(f"{actor}.*.jsonl"), key=lambda path: path.name)
    lines = (line for path in paths for line in path.read_bytes().split(b"\n")[:-1])
    return [_EVENT_ADAPTER.validate_json(line) for line in lines]
