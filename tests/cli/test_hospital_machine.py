"""Site commands and both loops without the `server` extra, and with the deletions of NFS."""

import os
import subprocess
import sys

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from safetensors.numpy import load_file, save_file

from tests.support import run_blockfed
from tests.torch_adapter.step_model import TIMEOUT, StepFederation

SERVER_MODULES = [
    "aiohttp",
    "jinja2",
    "multidict",
    "prometheus_client",
    "psutil",
    "rattler",
    "yarl",
]
MISSING_MODULES_WITH_TORCH = " ".join(set(SERVER_MODULES) - {"jinja2"})
BUDGET_TABLE = """
[differential_privacy]
epsilon = 8
delta = 1e-5
example_counts = { rare = 1 }
"""
STARTUP_SOURCE = """
import contextlib, os, pathlib, sys

sys.modules.update(dict.fromkeys(os.environ["MISSING_MODULES"].split()))


def unlink_unless_open(path, *, dir_fd=None, unlink=os.unlink):
    '''An NFS client renames a file that is open or mapped, instead of deleting it.'''
    inode = os.lstat(path, dir_fd=dir_fd).st_ino
    mappings = pathlib.Path("/proc/self/maps").read_text().splitlines()
    inodes = {int(line.split()[4]) for line in mappings}
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            inodes.add(os.fstat(int(descriptor)).st_ino)
    if inode not in inodes:
        return unlink(path, dir_fd=dir_fd)
    hidden_path = pathlib.Path(path).with_name(f".nfs{inode:016x}")
    os.rename(path, hidden_path, src_dir_fd=dir_fd, dst_dir_fd=dir_fd)


os.unlink = os.remove = unlink_unless_open
"""
LOOPS_SOURCE = """
import sys, torch
from blockfed.torch import join_continuously, join_federation

model = torch.nn.ParameterDict({name: torch.zeros(4096) for name in ("common", "rare", "local")})


def train_step():
    model.zero_grad()
    (-model.common.sum()).backward()
    torch.optim.SGD(model.parameters(), lr=1).step()


for training_round in join_federation(model, sys.argv[1], round_count=1):
    train_step()
    training_round.submit({"rare": 1})
with join_continuously(model, sys.argv[1], {"rare": 1}) as site:
    train_step()
    site.finish_step(example_count=1)
"""


@pytest.fixture
def federation(tmp_path):
    with StepFederation(tmp_path, "duration_seconds = 3600, close_when_complete = true") as value:
        yield value


@pytest.fixture
def environment(tmp_path):
    (directory := tmp_path / "startup").mkdir()
    (directory / "sitecustomize.py").write_text(STARTUP_SOURCE)
    python_path = os.pathsep.join(filter(None, [str(directory), os.getenv("PYTHONPATH")]))
    return os.environ | {"PYTHONPATH": python_path, "MISSING_MODULES": " ".join(SERVER_MODULES)}


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "hospital").mkdir()
    return tmp_path / "hospital"


@pytest.fixture
def run_command(federation, environment, directory):
    environment["BLOCKFED_DIRECTORY"] = str(federation.cluster.federation_directory)

    def run_command(command):
        result = run_blockfed(*command.split(), cwd=directory, env=environment, timeout=TIMEOUT)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    return run_command


def test_exchange_commands_and_an_export_succeed(run_command, directory):
    run_command("site invite st-anne --modalities rare")
    run_command("site join tokens/st-anne.token site")
    run_command("site check site")
    run_command("site refresh site")
    run_command("fetch site --output base")
    run_command("report site base --metric auc=0.5 --count auc=8")
    tensors = load_file(directory / "base")
    save_file(tensors | {"common": tensors["common"] + 1}, directory / "trained")
    run_command("submit site trained --base base --count rare=1 --dry-run")
    run_command("submit site trained --base base --count rare=1")
    assert "Records: 2." in run_command("site log site")
    run_command("fetch site --output base")
    run_command("version export --output export")

    assert set(os.listdir(directory)) == {"tokens", "site", "base", "trained", "export"}
    for name in ("base", "export"):
        assert (load_file(directory / name)["common"] == 1).all()


def test_masking_and_budget_commands_succeed(federation, environment, run_command):
    site_directory = federation.enroll_site()
    service_key = X25519PrivateKey.generate().public_key().public_bytes_raw().hex()

    assert "pins the key" in run_command(f"site mask-setup {site_directory} {service_key}")

    with (site_directory / "policy.toml").open("a") as policy_file:
        policy_file.write(BUDGET_TABLE)
    environment["MISSING_MODULES"] = MISSING_MODULES_WITH_TORCH
    assert "Spent epsilon 0.000 of 8" in run_command(f"site budget {site_directory} --create")


def test_both_loops_commit_their_training(federation, environment):
    environment["MISSING_MODULES"] = MISSING_MODULES_WITH_TORCH
    command = [sys.executable, "-c", LOOPS_SOURCE, federation.enroll_site()]

    subprocess.run(command, env=environment, timeout=2 * TIMEOUT, check=True)

    federation.cluster.close_round(TIMEOUT)
    assert federation.fetch_values("common", 2) == [2, 2]


@pytest.mark.parametrize(
    ("arguments", "extra"),
    [
        (["-m", "blockfed", "replica", "replica-0", "--data", "data"], "server"),
        (["-m", "blockfed", "cluster", "up", "--help"], "server"),
        (["-m", "blockfed", "demo"], "demo"),
        (["-c", "import blockfed.testing"], "server"),
    ],
)
def test_server_code_names_the_extra_to_install(environment, arguments, extra):
    command = [sys.executable, *arguments]

    result = subprocess.run(command, env=environment, capture_output=True, text=True)

    assert result.returncode
    assert f"[{extra}]" in result.stderr.splitlines()[-1]


def test_help_lists_the_unavailable_commands(environment):
    lines = run_blockfed("--help", env=environment).stdout.splitlines()

    assert any("worker" in line and "Needs the `server` extra" in line for line in lines)
