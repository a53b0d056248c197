"""The output of `site list --csv` stays a roster once the model has its first modality."""

import json

import numpy as np
import pytest

from blockfed import ConfigurationError
from blockfed.operator.roster import parse_roster
from blockfed.testing import LocalCluster
from tests.control.harness import run_command
from tests.support import write_init_inputs

CONFIG = 'name = "roster"\n[[blocks]]\nname = "trunk"\ntensors = ["trunk"]\n'
NEW_BLOCK = '[[blocks]]\nname = "ecg"\ntensors = ["ecg"]\nmodalities = ["ecg"]\n'


def test_exported_list_has_a_site_from_before_the_first_modality(tmp_path):
    paths = write_init_inputs(tmp_path, CONFIG, {"trunk": np.zeros(4, np.float32)})
    with LocalCluster(*paths, tmp_path, replica_count=1, worker_count=1) as cluster:
        cluster.enroll_site("early")
        paths = write_init_inputs(tmp_path, CONFIG + NEW_BLOCK, {"ecg": np.ones(4, np.float32)})
        run_command(cluster, "model", "extend", *paths)
        (roster := tmp_path / "sites.csv").write_text(run_command(cluster, "site", "list", "--csv"))
        arguments = "site", "invite", "--roster", roster, "--json", "--output", tmp_path / "tokens"

        assert json.loads(run_command(cluster, *arguments)) == {}


def test_another_site_still_needs_a_modality():
    with pytest.raises(ConfigurationError, match="'late' has no modality"):
        parse_roster("name,modalities\nearly,\nlate,", ["ecg"], ["early", "late"], ["early"])
