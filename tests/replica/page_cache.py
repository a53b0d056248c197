"""Damage that a page cache hides."""

import os


def corrupt_behind_cache(monkeypatch, path):
    """Let `path` read as before until its cached pages are dropped, and as corrupt afterwards."""
    inode, advise = path.stat().st_ino, os.posix_fadvise

    def drop_pages(descriptor, offset, size, advice):
        if path.exists() and os.fstat(descriptor).st_ino == inode and not corrupted_paths:
            corrupted_paths.append(path)
            with path.open("r+b") as file:
                file.write(b"corrupt")
        advise(descriptor, offset, size, advice)

    corrupted_paths = []
    monkeypatch.setattr(os, "posix_fadvise", drop_pages)
    return corrupted_paths
