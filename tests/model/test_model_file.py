import os
from unittest import mock

import numpy as np
from safetensors.numpy import load_file

from blockfed.model.schema import TensorHeader
from blockfed.storage.model_file import write_safetensors


def test_written_file_is_private_and_synced_before_it_replaces_the_old_one(tmp_path):
    path, values = tmp_path / "model.safetensors", np.arange(3, dtype=np.float32)
    path.write_bytes(b"old")
    old_contents_by_inode = {}

    def record_sync(descriptor):
        old_contents_by_inode[os.fstat(descriptor).st_ino] = path.read_bytes()

    with mock.patch("os.fsync", record_sync):
        write_safetensors(path, {"w": TensorHeader(dtype="F32", shape=(3,))}, lambda _: values)

    assert old_contents_by_inode[path.stat().st_ino] == b"old"
    assert path.stat().st_mode & 0o777 == 0o600
    np.testing.assert_array_equal(load_file(path)["w"], values)
