"""An older release exits before it can delete the packs of a newer directory."""

import os
import subprocess
import sys

from tests.compatibility.previous_release import COMMIT_031, write_previous_release
from tests.control.harness import TIMEOUT_SECONDS, create_cluster
from tests.support import wait_until


def test_older_replica_exits_without_a_quorum(tmp_path):
    """Without a quorum it never reads the feature level. Every release opens its records alike."""
    environment = os.environ | {"PYTHONPATH": str(write_previous_release(tmp_path, COMMIT_031))}
    (tmp_path / "cluster").mkdir()
    with create_cluster(tmp_path / "cluster") as cluster:
        replica = cluster.replicas[0]
        wait_until(lambda: any(replica.data_directory.glob("candidates/feature-level-*")))
        for node in cluster.nodes:
            node.kill()

        command = [sys.executable, "-m", "blockfed", "replica", replica.directory]
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )

        assert result.returncode
        assert "needs-blockfed-0.4.1-or-later" in result.stderr
