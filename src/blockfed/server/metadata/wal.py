"""Recognizes the write-ahead log of an etcd member that died before it stored a Raft record.

etcd restarts from such a log with no member list, so a cluster of them never elects a leader.
"""

import os
import struct
from pathlib import Path

# Each record follows its size, whose top byte holds the size of its padding.
FRAME_HEADER = struct.Struct("<I3xB")
INITIAL_RECORD_COUNT = 3  # a checksum, the member's ID and an empty snapshot
FIRST_SEGMENT_NAME = f"{0:016x}-{0:016x}.wal"


def is_initial_segment(path: Path) -> bool:
    """Return whether the segment at `path` holds the records of a new log, and nothing else."""
    if path.name != FIRST_SEGMENT_NAME:
        return False
    with path.open("rb") as file:
        for _ in range(INITIAL_RECORD_COUNT):
            header = file.read(FRAME_HEADER.size)
            if len(header) < FRAME_HEADER.size or not any(header):
                return False
            size, padding = FRAME_HEADER.unpack(header)
            file.seek(size + padding % 8, os.SEEK_CUR)
        return file.read(FRAME_HEADER.size) == bytes(FRAME_HEADER.size)
