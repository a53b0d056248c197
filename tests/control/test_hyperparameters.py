"""Hyperparameters, round counts and script digests, from the operator to a site and the card."""

import hashlib
import json
import subprocess
import sys

import pytest

from blockfed import Client, ConfigurationError, DryRun, PolicyError, RequestError
from blockfed.cli.settings import _parse_assignment
from blockfed.model.config import parse_config
from blockfed.site.privacy.egress_log import read_log
from blockfed.site.privacy.policy import PolicyFile
from blockfed.testing import LocalCluster
from tests.control.harness import CONFIG, run_command, submit_increment, write_federation_files
from tests.support import run_blockfed

TIMEOUT = 60
SCRIPT = """
import sys
from blockfed import Client
with Client(sys.argv[1]) as client:
    base = client.fetch_version()
    client.submit_update(base, {k: v + 1 for k, v in base.tensors.items()}, {"trunk": 1})
"""


@pytest.fixture
def cluster(tmp_path):
    config_path, model_path = write_federation_files(tmp_path)
    config_path.write_text(config_path.read_text() + "[hyperparameters]\nrate = 0.1\nwarmup = 1\n")
    with LocalCluster(
        config_path, model_path, tmp_path, replica_count=1, worker_count=1
    ) as cluster:
        cluster.operator.change_settings({"rounds.min_contributors": 1}, TIMEOUT)
        yield cluster


def fetch_description(site):
    result = run_blockfed("fetch", site, f"--output={site}/base.safetensors", "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_versions_deliver_the_table_and_the_round_counts(cluster):
    site = cluster.enroll_site("site")
    run_command(cluster, "config", "set", "hyperparameters.warmup=true")  # equal to 1 in Python
    run_command(cluster, "config", "set", "hyperparameters.rate=default", "hyperparameters.o=AdamW")
    assert fetch_description(site)["hyperparameters"] == {"rate": 0.1, "warmup": 1}

    submit_increment(site, {"trunk": 1})
    cluster.close_round()
    cluster.close_round()

    description = fetch_description(site)
    assert json.dumps(description["hyperparameters"]) == '{"warmup": true, "o": "AdamW"}'
    assert description["block_round_counts"] == {"trunk": 1, "encoder.xray": 0}
    assert 'hyperparameters.o = "AdamW"' in run_command(cluster, "config", "show")
    assert "AdamW" in run_command(cluster, "audit", "actions", "--json")
    ranges = cluster.operator.build_model_card(timeout=TIMEOUT).hyperparameters
    assert [(r.first_version, r.last_version, r.values.get("rate")) for r in ranges] == [
        (0, 0, 0.1),
        (1, 2, None),
    ]

    cluster.operator.roll_back(0, TIMEOUT)

    assert fetch_description(site)["hyperparameters"] == description["hyperparameters"]
    assert fetch_description(site)["block_round_counts"] == {"trunk": 0, "encoder.xray": 0}
    with pytest.raises(RequestError, match="set the whole table"):
        cluster.operator.change_settings({"hyperparameters.o.rate": 1}, TIMEOUT)


def test_update_records_the_script_unless_the_policy_withholds_it(cluster, tmp_path):
    (script := tmp_path / "train.py").write_text(SCRIPT)
    digest = hashlib.sha256(SCRIPT.encode()).hexdigest()
    sites = [cluster.enroll_site(name) for name in ("default", "restricted")]
    (sites[1] / "policy.toml").write_text('allowed_telemetry = ["link_rate"]')

    for site in sites:
        subprocess.run([sys.executable, script, site], check=True, timeout=TIMEOUT)
    updates = cluster.operator.get_record(cluster.close_round(), TIMEOUT).ledger.updates

    assert {u.site: u.script_digest for u in updates} == {"default": digest, "restricted": None}
    logged = [next(read_log(site)).record.declaration for site in sites]
    assert [declaration.script_digest for declaration in logged] == [digest, None]
    card = cluster.operator.build_model_card(timeout=TIMEOUT)
    assert f"| {digest} | 1 | 1 |" in card.render_markdown()
    with pytest.raises(PolicyError, match="digest of its training script"):
        PolicyFile(sites[1], is_resend=True).check_declaration(logged[0])
    dry_run = DryRun(sites[0], training_script=script)
    base = dry_run.open_version()
    assert digest in str(dry_run.preview_update(base, base.tensors, {"trunk": 1}))
    with pytest.raises(ConfigurationError, match="cannot read the training script"):
        Client(sites[0], training_script=tmp_path / "missing.py")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("1e-3", 0.001),
        ("3", 3),
        ("True", True),
        ("AdamW", "AdamW"),
        ('"default"', "default"),
        ("[0.9, 0.99]", [0.9, 0.99]),
        ('{name = "A"}', {"name": "A"}),
        ("default", None),
    ],
)
def test_command_parses_toml_values(text, expected):
    _, value = _parse_assignment(f"hyperparameters.x={text}")

    assert (value, type(value)) == (expected, type(expected))


@pytest.mark.parametrize("text", ["", ".5", "0,1", "nan", "[inf]", "2027-01-01", "1\ny = 2"])
def test_command_refuses_other_values(text):
    with pytest.raises(ConfigurationError, match="invalid value"):
        _parse_assignment(f"hyperparameters.x={text}")


@pytest.mark.parametrize(
    "line",
    ["x = [nan]", "x = 2027-01-01", '"a.b" = 1', pytest.param(f'x = "{"a" * 20_000}"', id="size")],
)
def test_configuration_refuses_invalid_tables(line):
    with pytest.raises(ConfigurationError, match="hyperparameters"):
        parse_config(CONFIG.format(leader_timeout_seconds=3) + f"[hyperparameters]\n{line}")
