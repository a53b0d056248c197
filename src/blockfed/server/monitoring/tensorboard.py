"""Writes TensorBoard scalars, with the version number as the step and a run for each site."""

import re
import struct
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from blockfed.errors import ConfigurationError, require_extra
from blockfed.server.monitoring.series import Point

# The files of release 0.4.0 name no federation.
FILE_PATTERN = re.compile(
    r"(sites/[^/]+/)?events\.out\.tfevents\.[0-9]+\.[0-9]+(\.(?P<federation>[0-9a-f]+))?\.blockfed"
)


class TensorBoardWriter:
    """It appends the records itself, because a `FileWriter` keeps a thread for each run."""

    def __init__(self, directory: Path, federation_id: str = "0") -> None:
        """Delete an earlier export of this federation, and refuse a directory with another file."""
        require_extra("tensorboard", ["tensorboardX"])
        paths = [path for path in directory.rglob("*") if not path.is_dir()]
        for path in paths:
            match = FILE_PATTERN.fullmatch(path.relative_to(directory).as_posix())
            if not match or match["federation"] not in (None, federation_id):
                raise ConfigurationError(
                    f"{directory} already exists and is not empty: {path} is not of an earlier "
                    "export of this federation to that directory"
                )
        for path in paths:
            path.unlink()
        self._directory = directory
        self._file_name = f"events.out.tfevents.{time.time():.6f}.{federation_id}.blockfed"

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
