"""Run the files and commands of docs/tutorial.md, except its installation step."""

import contextlib
import hashlib
import os
import re
import signal
import subprocess
import sysconfig
from pathlib import Path

import pytest

from blockfed.testing.ports import HOST, PortReservations

PAGE = (Path(__file__).parents[2] / "docs" / "tutorial.md").read_text()
# httpcore2 2.19 passes the timeout to epoll, which raises OverflowError above 2**31 ms.
MAX_HUB_TIMEOUT_SECONDS = 2_000_000
EVALUATE_EXPORT = """python -c "
import data, model, safetensors.torch
safetensors.torch.load_model(module := model.ScoreReader(), 'release.safetensors')
print('exported:', *data.compute_accuracies(module, data.load_partition(4)).values())"
"""


def extract_code(language):
    return "".join(re.findall(rf"^```{language}\n(.*?)^```", PAGE, re.DOTALL | re.MULTILINE))


def write_page_files(directory):
    for name, content in re.findall(r" as `([\w.]+)`:\n\n```\w+\n(.*?)```", PAGE, re.DOTALL):
        (directory / name).write_text(content)


def run_script(script, directory):
    """Return the script's output. If it fails, kill its background processes too."""
    search_path = sysconfig.get_path("scripts") + os.pathsep + os.environ["PATH"]
    environment = {**os.environ, "PATH": search_path}
    if int(environment.get("HF_HUB_ETAG_TIMEOUT", 0)) > MAX_HUB_TIMEOUT_SECONDS:
        environment["HF_HUB_ETAG_TIMEOUT"] = str(MAX_HUB_TIMEOUT_SECONDS)
    output_path = directory / "output.log"
    with output_path.open("a") as output_file:
        shell = subprocess.Popen(
            ["bash", "-eu", "-c", script + "wait\n"],
            cwd=directory,
            env=environment,
            stdout=output_file,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        try:
            assert shell.wait() == 0, output_path.read_text()
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGTERM)
    return output_path.read_text()


@pytest.fixture
def address_options():
    """The options of `blockfed init` that replace its default ports, which may be in use."""
    with contextlib.closing(PortReservations()) as ports:
        roles = ["replica", "replica", "replica", "worker"]
        yield " ".join(f"--{role} {HOST}:{ports.reserve_ports(3)}" for role in roles)


@pytest.mark.timeout(900)  # the first run downloads the pretrained models
def test_tutorial_trains_both_modalities_and_exports_the_model(tmp_path, address_options):
    write_page_files(tmp_path)
    script = extract_code("sh").replace("blockfed init", f"blockfed init {address_options}")

    output = run_script(script + EVALUATE_EXPORT, tmp_path)

    assert "Traceback" not in output, output
    assert re.search(r"encoder.report.*16,?384", output.split("Every job has ended")[1])
    card = (tmp_path / "model-card.md").read_text()
    for block, indexes in [
        ("classifier", "0123"),
        ("encoder.image", "012"),
        ("encoder.report", "013"),
    ]:
        table = card.split(f"Contributors to {block}\n")[1].split("###")[0]
        assert re.findall(r"hospital-(\d) \| 4 ", table) == list(indexes)
    assert hashlib.sha256((tmp_path / "train.py").read_bytes()).hexdigest() in card
    assert "| 0 | 4 | encoder\\_rate | 0.0002 |" in card
    pooled_aucs = re.findall(r"\| \w+\\_severe \| all \| (\S+) \|", card)
    assert [float(auc) > 0.9 for auc in pooled_aucs] == [True, True]
    accuracies = re.findall(r"^hospital-4 +(\S+) +(\S+) +359", output, re.MULTILINE)
    exported_accuracies = output.rsplit("exported:")[-1].split()
    assert len(accuracies) == 2
    for (initial, trained), exported in zip(accuracies, exported_accuracies, strict=True):
        assert float(initial) < 0.3
        assert float(exported) == pytest.approx(float(trained), abs=0.01)
        assert float(exported) > 0.85
