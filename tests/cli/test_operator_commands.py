"""The command line, as an operator runs it."""

import json

import numpy as np
import pytest
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

from blockfed.cli.output import print_json
from blockfed.model.config import RoundConfig
from blockfed.server.cluster.process import NodeProcess
from blockfed.testing.ports import HOST, PortReservations
from tests.cluster.federation import build_model, write_inputs
from tests.support import run_blockfed


def run_command(*arguments, directory):
    return run_blockfed(*arguments, cwd=directory, timeout=200)


def read_json(*arguments, directory):
    result = run_command(*arguments, "--json", "--timeout=120", directory=directory)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_json_output_has_no_bare_infinity(capsys):
    print_json({"rounds": RoundConfig(max_norm_ratio=np.inf)})

    assert json.loads(capsys.readouterr().out)["rounds"]["max_norm_ratio"] == "Infinity"


def test_init_cluster_up_close_and_export(tmp_path):
    ports = PortReservations()
    replica, worker = f"{HOST}:{ports.reserve_ports(3)}", f"{HOST}:{ports.reserve_ports(2)}"
    inputs = write_inputs(tmp_path)
    result = run_command(
        "init", *inputs, "--replica", replica, "--worker", worker, directory=tmp_path
    )
    assert result.returncode == 0, result.stderr
    cluster = NodeProcess(["cluster", "up", "-d", str(tmp_path / "federation"), "--workers=2"])
    cluster.start()
    try:
        assert read_json("round", "close", directory=tmp_path) == {"version_number": 1}
        assert read_json("status", directory=tmp_path)["latest"]["number"] == 1
        assert [v["number"] for v in read_json("version", "list", directory=tmp_path)] == [0, 1]
        shown = read_json("version", "show", 1, directory=tmp_path)
        assert shown["blocks"]["fusion"]["hold_reason"] == "too_few_contributors"
        assert "encoder.pathology" in run_command("status", directory=tmp_path).stdout
        read_json("version", "export", 1, "-o", "out.safetensors", directory=tmp_path)
        missing = run_command("version", "export", 9, "-o", "no.safetensors", directory=tmp_path)
    finally:
        cluster.stop()
        ports.close()

    assert "version 9 does not exist" in missing.stderr
    expected = {name: t for name, t in build_model().items() if name != "local.weight"}
    exported = load_file(tmp_path / "out.safetensors")
    assert {k: (v.dtype, v.shape, v.tobytes()) for k, v in exported.items()} == {
        k: (v.dtype, v.shape, v.tobytes()) for k, v in expected.items()
    }
    metadata = safe_open(tmp_path / "out.safetensors", "numpy").metadata()
    version_id = json.loads(metadata.pop("blockfed.base_version"))
    assert version_id == {"number": 1, "digest": shown["digest"]}
    assert metadata == {"format": "pt"}


@pytest.mark.parametrize(
    ("break_input", "expected_message"),
    [
        pytest.param(lambda config, _: config.write_text("name = "), "invalid TOML", id="syntax"),
        pytest.param(lambda config, _: config.unlink(), "No such file", id="no_config"),
        pytest.param(lambda _, model: model.write_bytes(b"PK"), "safetensors", id="not_a_model"),
        pytest.param(
            lambda _, model: save_file(
                build_model() | {"fusion.bias": np.float32([np.inf])}, model
            ),
            "'fusion.bias' has a NaN or an infinity",
            id="non_finite_model",
        ),
        pytest.param(
            lambda _, model: save_file(
                build_model() | {"xray.norm.running_var": np.float32([-3e38])}, model
            ),
            "'xray.norm.running_var' has a magnitude above 1e+24",
            id="mask_as_buffer",
        ),
    ],
)
def test_init_with_bad_input_names_the_cause_and_creates_nothing(
    tmp_path, break_input, expected_message
):
    inputs = write_inputs(tmp_path)
    break_input(*inputs)

    result = run_command("init", *inputs, directory=tmp_path)

    assert result.returncode != 0
    assert expected_message in result.stderr
    assert set(tmp_path.iterdir()) <= set(inputs)


def test_init_never_overwrites_and_a_small_staging_budget_is_an_error(tmp_path):
    inputs = write_inputs(tmp_path)
    run_command("init", *inputs, directory=tmp_path)
    budgets = ("--staging-memory=1KiB", "--staging-disk=0")

    repeated = run_command("init", *inputs, directory=tmp_path)
    worker = run_command("worker", "federation/nodes/worker-0", *budgets, directory=tmp_path)

    assert "already exists" in repeated.stderr
    assert "below the largest possible update" in worker.stderr


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        pytest.param(
            ["--replica=a:1", "--replica=a:3", "--replica=b"], "both need port 3", id="etcd_port"
        ),
        pytest.param(["--replica=a", "--worker=a:7401"], "both need port 7401", id="worker_port"),
        pytest.param(["--worker=a", "--worker=a"], "both need port 7500", id="repeated"),
        pytest.param(["--replica=a:65535"], "between 1 and 65533", id="no_port_for_etcd"),
        pytest.param(["--replica=a:0"], "between 1 and 65533", id="zero"),
    ],
)
def test_init_refuses_ports_that_a_node_could_not_bind(tmp_path, options, expected_message):
    result = run_command("init", *write_inputs(tmp_path), *options, directory=tmp_path)

    assert expected_message in result.stderr
    assert not (tmp_path / "federation").exists()


def test_default_worker_shares_the_ipv6_host_of_the_first_replica(tmp_path):
    run_command("init", *write_inputs(tmp_path), "--replica=[::1]:7400", directory=tmp_path)

    config = json.loads((tmp_path / "federation/nodes/worker-0/worker.json").read_text())
    assert config["address"] == {"node": "worker-0", "host": "::1", "port": 7500}


@pytest.mark.parametrize("command", [("version", "export"), ("fetch", "site")], ids=" ".join)
@pytest.mark.parametrize(
    ("output", "expected_message"),
    [("absent/out", "absent is not a directory"), (".", "is a directory")],
)
def test_output_path_is_checked_before_the_download(tmp_path, command, output, expected_message):
    assert expected_message in run_command(*command, "-o", output, directory=tmp_path).stderr
