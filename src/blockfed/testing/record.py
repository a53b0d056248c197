"""A history on disk: one file of JSON lines for each process of each actor.

File names are unique, so copying the directories of several machines into one merges them.
"""

import os
import time
from pathlib import Path

from pydantic import TypeAdapter

from blockfed.storage.files import create_directory, sync_directory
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


class RecordReader:
    """Follows the files of the actors that match a glob pattern, while they are being written."""

    def __init__(self, directory: Path, actor_pattern: str = "*") -> None:
        self._directory = directory
        self._file_pattern = f"{actor_pattern}.*.jsonl"
        self._offsets: dict[Path, int] = {}

    def read_new_events(self) -> list[Event]:
        """Return the events since the last call. An incomplete last line is not an event."""
        events = []
        for path in sorted(self._directory.rglob(self._file_pattern), key=lambda path: path.name):
            with path.open("rb") as file:
                file.seek(self._offsets.get(path, 0))
                *lines, incomplete_line = file.read().split(b"\n")
                self._offsets[path] = file.tell() - len(incomplete_line)
            events += [_EVENT_ADAPTER.validate_json(line) for line in lines]
        return events


def read_events(directory: Path, actor_pattern: str = "*") -> list[Event]:
    return RecordReader(directory, actor_pattern).read_new_events()
