"""Writes TensorBoard scalars, with the version number as the step and a run for each site."""

import struct
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from blockfed.errors import ConfigurationError, require_extra
from blockfed.server.monitoring.series import Point

FILE_PATTERN = "events.out.tfevents.*.blockfed"


class TensorBoardWriter:
    """It appends the records itself, because a `FileWriter` keeps a thread for each run."""

    def __init__(self, directory: Path) -> None:
        """Delete an earlier export, and refuse a directory with any other file."""
        require_extra("tensorboard", ["tensorboardX"])
        paths = [path for path in directory.rglob("*") if not path.is_dir()]
        if not all(path.match(FILE_PATTERN) for path in paths):
            raise ConfigurationError(f"{directory} already exists and is not empty")
        for path in paths:
            path.unlink()
        self._directory = directory
        self._file_name = FILE_PATTERN.replace("*", f"{time.time():.6f}")

    def write_points(self, points: Iterable[Point]) -> None:
        from tensorboardX.proto.event_pb2 import Event
        from tensorboardX.record_writer import masked_crc32c

        contents: dict[str, bytearray] = defaultdict(bytearray)  # by site
        for point in points:
            event = Event(wall_time=point.created_at, step=point.number)
            event.summary.value.add(tag=point.tag, simple_value=point.value)
            payload = event.SerializeToString()
            for part in (struct.pack("<Q", len(payload)), payload):
                contents[point.site] += part + struct.pack("<I", masked_crc32c(part))
        for site, content in contents.items():
            directory = self._directory / "sites" / site if site else self._directory
            directory.mkdir(parents=True, exist_ok=True)
            with (directory / self._file_name).open("ab") as file:
                file.write(content)
