"""A job's save never deletes the file that another job is writing."""

import time

import torch

from blockfed.model.manifest import VersionId
from blockfed.torch.loops.progress import (
    ProgressRecord,
    ProgressStore,
    SavedProgress,
    list_progress_files,
)


def test_concurrent_saves_succeed_on_a_file_server_with_a_late_clock(tmp_path, monkeypatch):
    local_time = time.time() + 86_400
    monkeypatch.setattr(time, "time", lambda: local_time)
    record = ProgressRecord(base=VersionId(number=0, digest="0" * 64))
    progress = SavedProgress(record, {"weight": torch.ones(4)}, {})

    def save_other_progress():
        other_store.save_progress(progress)
        return {}

    store, other_store = ProgressStore(tmp_path, save_other_progress), ProgressStore(tmp_path)

    store.save_progress(progress)

    store.release_progress()
    other_store.release_progress()
    assert len(list_progress_files(tmp_path)) == 2
