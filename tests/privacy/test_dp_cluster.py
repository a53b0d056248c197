"""Differential privacy at a site of a running cluster."""

import contextlib
import shutil
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

import numpy as np
import pytest
import tomli_w
import torch
from opacus import GradSampleModule
from safetensors.numpy import save_file
from safetensors.torch import load
from torch.testing import assert_close

from blockfed import Client, report_error
from blockfed.cli import evaluation, exchange
from blockfed.cli.budget import show_budget
from blockfed.errors import ConfigurationError
from blockfed.protocol.budget import MAX_JOB_COUNT, MERGE_CHARGES, Charge, Charges, Mechanism
from blockfed.protocol.errors import RequestError, UpdateRefusedError
from blockfed.site.privacy import budget
from blockfed.site.privacy.budget import LEDGER_FILE_NAME, BudgetLedger, LedgerRecord
from blockfed.site.privacy.budget_key import KEY_FILE_NAME, BudgetKey
from blockfed.site.privacy.egress_log import read_log
from blockfed.site.privacy.policy import PolicyError
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, preview_update, write_initial_model
from blockfed.torch.loops.private_saver import PrivateSaver
from blockfed.transport.leader import LeaderClient
from tests.privacy.dp_support import (
    EXAMPLE_COUNTS,
    PLANNED_STEP_COUNT,
    count_charged_steps,
    create_model,
    create_trainer,
    require_privacy,
)

CONFIG = """
name = "test"
rounds = { min_contributors = 1, duration_seconds = 86400 }
training = { max_local_epochs = 2 }
blocks = [
    { name = "encoder", tensors = ["0.*"], modalities = ["xray"] },
    { name = "head", tensors = ["2.*"], private = true },
]
"""
KILLED_JOB = """
import os, signal, sys
from pathlib import Path
from unittest.mock import patch
from blockfed.torch import join_federation
from tests.privacy.dp_support import create_model, create_trainer

def kill_process(*arguments, **options):
    os.kill(os.getpid(), signal.SIGKILL)

model, directory = create_model(), Path(sys.argv[1])
trainer = create_trainer(model, directory)
for training_round in join_federation(model, directory):
    for _ in range(2):
        trainer.take_step()
    patch(sys.argv[2], kill_process).start()
    trainer.take_step()
    training_round.submit(trainer.example_counts).wait()
"""
CONCURRENT_JOB = """
import sys
from pathlib import Path
from tests.privacy.dp_support import create_model, create_trainer

trainer = create_trainer(create_model(), Path(sys.argv[1]))
print(trainer.take_step(), flush=True)
sys.stdin.read()
print(1 + sum(iter(trainer.take_step, False)))
"""
ROOT_DIRECTORY = Path(__file__).parents[2]

pytestmark = pytest.mark.filterwarnings("ignore:Full backward hook")


def create_cluster(directory, config):
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(config)
    write_initial_model(create_model(), model_path, config_path)
    return LocalCluster(
        config_path, model_path, directory / "cluster", replica_count=1, worker_count=1
    )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("federation"), CONFIG) as cluster:
        yield cluster


@pytest.fixture
def plain_directory(cluster):
    cluster.close_round()
    return cluster.enroll_site(uuid.uuid4().hex, modalities=["xray"])


@pytest.fixture
def directory(plain_directory):
    return require_privacy(plain_directory)


@pytest.fixture
def sent_requests(monkeypatch):
    """The declarations, fault reports and evaluations that this process sends."""
    requests, call = [], LeaderClient.call

    def record_call(client, endpoint, request, *args, **kwargs):
        if hasattr(request, "declaration") or hasattr(request, "metrics"):
            requests.append(request)
        return call(client, endpoint, request, *args, **kwargs)

    monkeypatch.setattr(LeaderClient, "call", record_call)
    return requests


def synchronize_ledger(directory):
    with Client(directory) as client:
        client.attach_ledger(BudgetLedger(directory))


def reset_ledger(directory):
    shutil.rmtree(directory / "differential-privacy", ignore_errors=True)  # it has charges too
    (directory / LEDGER_FILE_NAME).unlink()
    BudgetLedger(directory).create_file()


def commit_updates(cluster):
    return cluster.operator.get_record(cluster.close_round()).ledger.updates


def train_rounds(cluster, directory, step_count, round_count=None, model=None):
    """Return the committed updates."""
    model, updates = model or create_model(), []
    trainer = create_trainer(model, directory)
    for training_round in join_federation(model, directory, round_count=round_count):
        for _ in range(step_count):
            if trainer.take_step():
                training_round.finish_step(
                    trainer.example_counts, example_count=trainer.step_example_counts
                )
        training_round.submit(trainer.example_counts)
        updates += commit_updates(cluster)
    return updates


def test_ternary_transfers_spend_the_same_budget(cluster, directory):
    keys = "encodings.upload", "encodings.download"
    cluster.operator.change_settings(dict.fromkeys(keys, "ternary"))
    try:
        updates = train_rounds(cluster, directory, 9)
    finally:
        cluster.operator.change_settings(dict.fromkeys(keys))

    assert [(u.encoding, u.step_count) for u in updates] == [("ternary", 9), ("ternary", 3)]
    assert count_charged_steps(directory) == PLANNED_STEP_COUNT
    cluster.operator.roll_back(0)  # a residual would enter a later test's round


@pytest.mark.parametrize("wrap_model", [lambda model: model, GradSampleModule])
def test_loop_ends_at_the_budget(cluster, directory, wrap_model):
    updates = train_rounds(cluster, directory, 9, model=wrap_model(create_model()))

    assert [update.step_count for update in updates] == [9, 3]
    assert count_charged_steps(directory) == PLANNED_STEP_COUNT
    assert train_rounds(cluster, directory, 1) == []


def test_masked_updates_are_counted_and_logged_with_their_epsilon(tmp_path):
    config = CONFIG.replace("min_contributors = 1", "min_contributors = 3")
    with create_cluster(
        tmp_path, f"{config}secure_aggregation.enabled = true\nsecure_aggregation.max_delta = 8"
    ) as cluster:
        loops, weights = [], []
        for directory in [cluster.enroll_site(name, ["xray"]) for name in "abc"]:
            model = create_model()
            trainer = create_trainer(model, require_privacy(directory))
            loops.append(join_federation(model, directory, round_count=1))
            training_round = next(loops[-1])
            trainer.take_step()
            training_round.submit(trainer.example_counts)
            weights.append(model[0].weight.clone())
        cluster.close_round()
        assert [list(loop) for loop in loops] == [[]] * 3

    assert_close(model[0].weight, sum(weights) / 3)
    assert [line.record.epsilon for line in read_log(directory)] == [
        trainer.compute_spent_epsilon()
    ]


def test_dry_run_is_charged_and_shows_the_epsilon(directory):
    with Client(directory) as client:
        client.fetch_version()
    model = create_model()
    trainer = create_trainer(model, directory)

    def take_private_step():
        trainer.take_step()

    preview = preview_update(model, directory, take_private_step, EXAMPLE_COUNTS)

    assert preview.spent_epsilon == trainer.compute_spent_epsilon() > 0
    with pytest.raises(PolicyError, match="without the noise"):
        preview_update(model, directory, lambda: take_plain_step(model, 0), EXAMPLE_COUNTS)


def test_continuous_loop_ends_at_the_budget(cluster, directory):
    model, updates = create_model(), []
    trainer = create_trainer(model, directory)

    with join_continuously(model, directory, trainer.example_counts, steps_per_round=3) as site:
        while trainer.take_step():
            site.finish_step()
            if count_charged_steps(directory) % 3 == 0:
                site.wait_for_upload()
                updates += commit_updates(cluster)

    assert updates[0].step_count == 3
    assert count_charged_steps(directory) == PLANNED_STEP_COUNT


@pytest.mark.parametrize("has_unfinished_step", [False, True])
def test_interruption_sends_the_copied_private_step(cluster, directory, has_unfinished_step):
    trainer = create_trainer(model := create_model(), directory)

    block = join_continuously(model, directory, trainer.example_counts)
    with contextlib.suppress(KeyboardInterrupt), block as site:
        trainer.take_step()
        site.finish_step()
        site.copy_progress()
        expected = model[0].weight.clone()
        trainer.take_step() if has_unfinished_step else model[0].weight.data.zero_()
        raise KeyboardInterrupt

    assert [update.step_count for update in commit_updates(cluster)] == [1]
    assert torch.equal(model[0].weight, expected)


def test_declaration_is_the_same_without_patients(cluster, directory, sent_requests):
    declarations = []
    for patients in (torch.randn(500, 4), torch.zeros(3, 4), []):
        model = create_model()
        trainer = create_trainer(model, directory, patients)
        for training_round in join_federation(model, directory, round_count=1):
            trainer.take_step()
            training_round.submit(trainer.example_counts)
            trained_weight = model[0].weight.clone()
            cluster.close_round()
        assert_close(model[0].weight, trained_weight)
        declarations.append(sent_requests[-1].declaration.model_dump(exclude={"update_id", "base"}))

    assert declarations[0] == declarations[1] == declarations[2]
    assert declarations[0]["example_counts"] == {"encoder": 40}


def test_jobs_with_equal_seeds_send_different_noise(cluster, directory):
    deltas = []
    for _ in range(2):
        torch.manual_seed(0)
        trainer = create_trainer(model := create_model(), directory, [])
        for training_round in join_federation(model, directory, round_count=1):
            base_weight = model[0].weight.clone()
            trainer.take_step()
            training_round.submit(trainer.example_counts)
            cluster.close_round()
        deltas.append(model[0].weight - base_weight)

    assert (deltas[0] - deltas[1]).norm() > 1e-3 * deltas[0].norm() > 0


@pytest.mark.parametrize(
    ("kill_point", "charged_count", "replicated_count", "expected_step_counts"),
    [
        ("os.replace", 2, 0, []),
        ("blockfed.torch.dp.sample_indexes", 3, 0, []),
        ("blockfed.site.privacy.budget.BudgetLedger.record_update", 3, 3, []),
        ("blockfed.site.submission.egress.append_record", 3, 3, []),
        ("blockfed.site.submission.upload.UpdateSender.wait_until_committed", 3, 3, [3]),
    ],
)
def test_ledger_covers_the_steps_of_a_killed_job(
    cluster, directory, tmp_path, kill_point, charged_count, replicated_count, expected_step_counts
):
    backup = shutil.copytree(directory, tmp_path / "backup")
    command = [sys.executable, "-c", KILLED_JOB, directory, kill_point]
    assert subprocess.run(command, cwd=ROOT_DIRECTORY).returncode == -signal.SIGKILL

    with Client(directory):
        step_counts = [update.step_count for update in commit_updates(cluster)]
    synchronize_ledger(backup)

    assert step_counts == expected_step_counts
    assert count_charged_steps(directory) == charged_count
    assert count_charged_steps(backup) == replicated_count


def test_charges_are_replicated_and_logged_before_the_first_chunk(directory, tmp_path):
    backup = shutil.copytree(directory, tmp_path / "backup")
    kill_point = "blockfed.protocol.sites.UploadPlan.build_frame"
    command = [sys.executable, "-c", KILLED_JOB, directory, kill_point]
    assert subprocess.run(command, cwd=ROOT_DIRECTORY).returncode == -signal.SIGKILL

    synchronize_ledger(backup)

    assert count_charged_steps(directory) == count_charged_steps(backup) == 3
    [line] = read_log(directory)
    assert line.record.epsilon == pytest.approx(BudgetLedger(backup).compute_spent_epsilon())


def test_two_processes_cannot_overspend_one_ledger(cluster, directory, tmp_path):
    backup, model = shutil.copytree(directory, tmp_path / "backup"), create_model()
    trainer = create_trainer(model, directory)
    command = [sys.executable, "-c", CONCURRENT_JOB, directory]
    with subprocess.Popen(
        command, cwd=ROOT_DIRECTORY, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        for training_round in join_federation(model, directory):
            assert trainer.take_step()
            assert process.stdout.readline() == b"True\n"
            process.stdin.close()
            step_count = 1 + sum(iter(trainer.take_step, False))
            other_step_count = int(process.stdout.read())
            training_round.submit(trainer.example_counts)
            [update] = commit_updates(cluster)
    synchronize_ledger(backup)

    assert update.step_count == step_count == PLANNED_STEP_COUNT - other_step_count
    assert count_charged_steps(directory) == count_charged_steps(backup) == PLANNED_STEP_COUNT


@pytest.mark.parametrize(
    ("job_id", "changes"),
    [
        ("0" * 16, {}),
        (None, {"tag": None}),
        (None, {"step_count": 1000}),
        (None, {"mechanism": Mechanism(noise_multiplier=99, sample_rate=0.25)}),
    ],
)
def test_false_charge_does_not_enter_the_ledger(
    cluster, directory, tmp_path, monkeypatch, job_id, changes
):
    backup, call = shutil.copytree(directory, tmp_path / "backup"), LeaderClient.call
    train_rounds(cluster, directory, 8, round_count=1)

    async def change_reply(client, endpoint, *args, **kwargs):
        reply = await call(client, endpoint, *args, **kwargs)
        if endpoint is not MERGE_CHARGES:
            return reply
        [(stored_id, charge)] = reply.jobs.items()
        return Charges(jobs={job_id or stored_id: charge.replace(**changes)})

    with monkeypatch.context() as patch:
        patch.setattr(LeaderClient, "call", change_reply)
        with pytest.raises(PolicyError, match="did not sign"):
            synchronize_ledger(backup)

    assert count_charged_steps(backup) == 0
    assert [update.step_count for update in train_rounds(cluster, backup, 8)] == [4]


def test_lost_key_and_ledger_need_an_explicit_import(cluster, directory):
    train_rounds(cluster, directory, 8, round_count=1)
    (directory / KEY_FILE_NAME).unlink()
    synchronize_ledger(directory)  # the ledger has every charge, so no tag is verified
    (directory / KEY_FILE_NAME).unlink()
    reset_ledger(directory)

    with pytest.raises(PolicyError, match="--import-charges"):
        synchronize_ledger(directory)
    show_budget(directory, import_charges=True)
    assert count_charged_steps(directory) == 8

    reset_ledger(directory)
    synchronize_ledger(directory)  # the cluster's copy has the new key's tags
    assert count_charged_steps(directory) == 8


def withhold_budget(directory):
    path = directory / "policy.toml"
    path.write_text("allowed_telemetry = []\n" + path.read_text())


@pytest.mark.parametrize("was_allowed", [False, True])
def test_withheld_budget_is_encrypted_and_still_recovered(
    cluster, directory, monkeypatch, was_allowed
):
    sent_requests, call = [], LeaderClient.call

    def record_request(client, endpoint, request, *args, **kwargs):
        sent_requests.append(request)
        return call(client, endpoint, request, *args, **kwargs)

    if was_allowed:
        train_rounds(cluster, directory, 2, round_count=1)
    withhold_budget(directory)
    monkeypatch.setattr(LeaderClient, "call", record_request)
    train_rounds(cluster, directory, 4, round_count=1)
    charges = BudgetLedger(directory).read_file().charges

    content = b"".join(x.encode() for x in sent_requests if isinstance(x, Charges)).decode()
    for job_id, charge in charges.jobs.items():
        assert job_id in content
        assert not any(f":{value}" in content for value in charge.mechanism.model_dump().values())
    reset_ledger(directory)
    synchronize_ledger(directory)
    assert BudgetLedger(directory).read_file().charges == charges


def test_encrypted_charges_are_not_imported_with_another_key(cluster, directory):
    withhold_budget(directory)
    train_rounds(cluster, directory, 2, round_count=1)
    (directory / KEY_FILE_NAME).unlink()
    reset_ledger(directory)

    with pytest.raises(PolicyError, match="cannot decrypt"):
        show_budget(directory, import_charges=True)


def test_encrypted_charges_of_two_keys_are_imported_with_each(cluster, directory):
    withhold_budget(directory)
    key_path = directory / KEY_FILE_NAME
    train_rounds(cluster, directory, 2, round_count=1)
    old_key = key_path.read_bytes()
    key_path.unlink()
    budget._last_jobs.clear()  # as in a new process
    train_rounds(cluster, directory, 2, round_count=1)
    new_key = key_path.read_bytes()
    reset_ledger(directory)

    key_path.write_bytes(old_key)
    with pytest.raises(PolicyError, match="with each key"):
        show_budget(directory, import_charges=True)
    key_path.write_bytes(new_key)
    show_budget(directory, import_charges=True)

    assert count_charged_steps(directory) == 4


def import_encrypted_charges(directory):
    """Write the ledger of release 0.3.0 after `--import-charges`, and return the true charges."""
    assert create_trainer(create_model(), directory).take_step()
    charges = BudgetLedger(directory).read_file().charges
    record = LedgerRecord(charges=BudgetKey(directory).encrypt_charges(charges))
    (directory / LEDGER_FILE_NAME).write_bytes(record.encode())
    return charges


@pytest.mark.parametrize("has_other_key", [False, True])
def test_ledger_with_encrypted_charges_raises_without_their_key(directory, has_other_key):
    import_encrypted_charges(directory)
    (directory / KEY_FILE_NAME).unlink()
    if has_other_key:
        BudgetKey(directory)

    with pytest.raises(ConfigurationError, match="from before that import"):
        BudgetLedger(directory).compute_spent_epsilon()


def test_imported_charge_with_a_job_id_of_release_030_raises(directory):
    """The key is right, but a random job ID cannot verify the decrypted mechanism."""
    charge = Charge(mechanism=Mechanism(noise_multiplier=2, sample_rate=0.1), step_count=3)
    charges = BudgetKey(directory).encrypt_charges(Charges(jobs={"0123456789abcdef": charge}))
    content = LedgerRecord(charges=charges).encode()
    (directory / LEDGER_FILE_NAME).write_bytes(content)

    with pytest.raises(ConfigurationError, match="from before that import"):
        BudgetLedger(directory).compute_spent_epsilon()
    with pytest.raises(ConfigurationError, match="from before that import"):
        create_trainer(create_model(), directory).take_step()
    assert (directory / LEDGER_FILE_NAME).read_bytes() == content


def test_charges_that_release_030_has_imported_are_decrypted(directory):
    charges = import_encrypted_charges(directory)

    assert BudgetLedger(directory).read_file().charges == charges
    assert sum(iter(create_trainer(create_model(), directory).take_step, False)) == (
        PLANNED_STEP_COUNT - 1
    )


def write_jobs(directory, indexes, step_count=1):
    mechanism = Mechanism(noise_multiplier=4 / 3, sample_rate=1 / 3)
    charge = Charge(mechanism=mechanism, step_count=step_count)
    charges = Charges(jobs={f"{index:016x}": charge for index in indexes})
    (directory / LEDGER_FILE_NAME).write_bytes(LedgerRecord(charges=charges).encode())


def test_largest_ledger_is_within_the_message_limits(directory):
    write_jobs(directory, range(MAX_JOB_COUNT))

    synchronize_ledger(directory)
    reset_ledger(directory)
    synchronize_ledger(directory)

    assert count_charged_steps(directory) == MAX_JOB_COUNT
    with pytest.raises(PolicyError, match=f"limit of {MAX_JOB_COUNT} jobs"):
        create_trainer(create_model(), directory).take_step()
    write_jobs(directory, [MAX_JOB_COUNT])
    with pytest.raises(RequestError, match=f"more than {MAX_JOB_COUNT} jobs"):
        synchronize_ledger(directory)


def test_diverged_ledgers_of_several_pages_merge_exactly(directory):
    write_jobs(directory, range(3000))
    synchronize_ledger(directory)
    write_jobs(directory, range(5000, 1000, -1), step_count=2)
    synchronize_ledger(directory)
    (directory / KEY_FILE_NAME).unlink()  # every stored tag must be replaced
    synchronize_ledger(directory)

    reset_ledger(directory)
    synchronize_ledger(directory)

    assert count_charged_steps(directory) == 1001 + 2 * 4000


@pytest.mark.parametrize("has_ledger", [True, False])
def test_restored_directory_recovers_its_charges(cluster, directory, tmp_path, has_ledger):
    backup = shutil.copytree(directory, tmp_path / "backup")
    train_rounds(cluster, directory, 8, round_count=1)
    if not has_ledger:
        reset_ledger(backup)

    assert [update.step_count for update in train_rounds(cluster, backup, 8)] == [4]


@pytest.mark.parametrize("file_name", ["progress.safetensors", "private.safetensors"])
@pytest.mark.parametrize("is_restored", [False, True])
def test_saved_training_keeps_its_charges_without_the_ledger(directory, file_name, is_restored):
    model, path = create_model(), directory / LEDGER_FILE_NAME
    trainer, backup = create_trainer(model, directory), path.read_bytes()
    with (
        contextlib.suppress(SystemExit),
        contextlib.closing(join_federation(model, directory)) as rounds,
    ):
        next(rounds)
        assert all(trainer.take_step() for _ in range(3))
        signal.raise_signal(signal.SIGTERM)
        time.sleep(60)  # until SystemExit
    saved_paths = set((directory / "differential-privacy").glob("*.safetensors"))
    saved_paths.remove(directory / "differential-privacy" / file_name)
    saved_paths.pop().unlink()

    path.write_bytes(backup) if is_restored else path.unlink()
    BudgetLedger(directory).create_file()
    trainer = create_trainer(create_model(), directory)

    assert sum(iter(trainer.take_step, False)) == PLANNED_STEP_COUNT - 3


def test_ledger_is_not_created_beside_saved_training_of_unknown_charges(directory):
    (directory / "differential-privacy").mkdir()
    save_file({"2.bias": np.ones(1)}, directory / "differential-privacy" / "private.safetensors")
    (directory / LEDGER_FILE_NAME).unlink()

    with pytest.raises(ConfigurationError, match="restore that ledger"):
        BudgetLedger(directory).create_file()


def test_concurrent_copy_of_the_directory_cannot_overspend(cluster, directory, tmp_path):
    copy, model = shutil.copytree(directory, tmp_path / "copy"), create_model()
    trainer = create_trainer(model, copy)
    for training_round in join_federation(model, copy, round_count=1):
        assert all(trainer.take_step() for _ in range(8))
        train_rounds(cluster, directory, 8, round_count=1)
        with pytest.raises(PolicyError, match="above the policy's 2"):
            training_round.submit(trainer.example_counts)

    assert not commit_updates(cluster)


def test_client_and_file_commands_send_nothing(directory, tmp_path, sent_requests):
    base_path, trained_path = tmp_path / "base.safetensors", tmp_path / "trained.safetensors"
    exchange.fetch_version(directory, base_path)
    with Client(directory) as client:
        version = client.fetch_version()
        tensors = {name: values + 1 for name, values in version.tensors.items()}
        save_file(tensors, trained_path)
        for send in (
            lambda: client.submit_update(version, tensors, {"encoder": 40}),
            lambda: client.start_update(version, tensors, {"encoder": 40}),
            lambda: client.report_evaluation(version, {"auc": 0.9}, 40),
            lambda: exchange.submit_update(directory, trained_path, ["xray=40"], base_path),
            lambda: evaluation.report_evaluation(directory, base_path, ["auc=0.9"], ["auc=40"]),
            lambda: next(join_federation(create_model(), directory)),
            lambda: join_continuously(create_model(), directory, EXAMPLE_COUNTS).__enter__(),
        ):
            with pytest.raises(PolicyError, match=r"differential.privacy"):
                send()

    assert not sent_requests


def test_loop_refuses_metrics_and_other_counts(directory, sent_requests):
    model = create_model()
    trainer = create_trainer(model, directory)
    for training_round in join_federation(model, directory, round_count=1):
        trainer.take_step()
        with pytest.raises(PolicyError, match="metrics 'loss'"):
            training_round.submit(EXAMPLE_COUNTS, {"loss": 1})
        with pytest.raises(PolicyError, match="metrics 'auc'"):
            training_round.report_evaluation({"auc": 1}, 40)
        with pytest.raises(PolicyError, match="trainer's example_counts"):
            training_round.submit({"xray": 43})
        with pytest.raises(PolicyError, match="trainer's step_example_counts"):
            training_round.finish_step(EXAMPLE_COUNTS, example_count=11)
        with pytest.raises(PolicyError, match="omit step_count"):
            training_round.submit(EXAMPLE_COUNTS, step_count=43)

    assert not sent_requests


def test_fault_is_not_reported(directory, sent_requests):
    with Client(directory) as client:
        client.attach_ledger(BudgetLedger(directory))
        version = client.fetch_version()
        tensors = {name: values * np.nan for name, values in version.tensors.items()}
        with pytest.raises(UpdateRefusedError, match="NaN"):
            client.submit_update(version, tensors, {"encoder": 40})

    assert not sent_requests


def take_plain_step(model, layer_index):
    model(torch.randn(8, 4)).sum().backward()
    torch.optim.SGD(model[layer_index].parameters(), lr=0.1, weight_decay=0.1).step()


@pytest.mark.parametrize("layer_index", [0, 2], ids=["shared", "private"])
@pytest.mark.parametrize("is_continuous", [False, True])
def test_step_of_another_optimizer_is_neither_sent_nor_saved(
    directory, sent_requests, monkeypatch, layer_index, is_continuous
):
    monkeypatch.setattr(PrivateSaver, "_is_save_due", lambda _: True)
    model = create_model()
    trainer = create_trainer(model, directory)
    saved_files = {}

    def read_files():
        return {x: x.read_bytes() for x in directory.glob("differential-privacy/*.safetensors")}

    def train_continuously():
        with join_continuously(model, directory, EXAMPLE_COUNTS) as site:
            trainer.take_step()
            take_plain_step(model, layer_index)
            site.finish_step()

    def train_round():
        for training_round in join_federation(model, directory):
            trainer.take_step()
            saved_files.update(read_files())  # that step is a boundary
            (content,) = saved_files.values()
            assert_close(load(content), model[2].state_dict(prefix="2."), rtol=0, atol=0)
            take_plain_step(model, layer_index)
            training_round.submit(EXAMPLE_COUNTS)

    for train in (train_continuously if is_continuous else train_round, trainer.take_step):
        with pytest.raises(PolicyError, match=f"'{layer_index}.weight' changed without the noise"):
            train()

    assert not sent_requests
    assert read_files() == saved_files


def test_periodic_save_stores_no_plain_step_of_replaced_parameters(directory, caplog):
    _trainer = create_trainer(model := create_model(), directory)
    for _ in join_federation(model, directory):
        model.load_state_dict(model.state_dict(), assign=True)
        take_plain_step(model, 2)
        break

    assert "'2.weight' changed without the noise" in caplog.text
    assert not list(directory.glob("differential-privacy/*.safetensors"))


def test_state_from_before_the_policy_is_not_used(cluster, plain_directory, sent_requests):
    directory, model = plain_directory, create_model()
    for _ in join_federation(model, directory, round_count=1):
        take_plain_step(model, 2)
    client = Client(directory)
    version = client.fetch_version()
    tensors = {name: values + 1 for name, values in version.tensors.items()}
    client.submit_update(version, tensors, {"encoder": 40})
    client.close(persist=False)
    assert (directory / "private.safetensors").exists()
    require_privacy(directory)
    sent_requests.clear()

    Client(directory).close()
    model = create_model()
    initial_head = model[2].weight.clone()
    train_rounds(cluster, directory, 0, round_count=0, model=model)

    assert not sent_requests
    assert_close(model[2].weight, initial_head)


def test_steps_that_spent_the_budget_are_offered(cluster, directory):
    def set_contributor_count(count):
        cluster.operator.change_settings({"rounds.min_contributors": count})

    set_contributor_count(2)
    train_rounds(cluster, directory, PLANNED_STEP_COUNT, round_count=1)
    set_contributor_count(1)

    (update,) = train_rounds(cluster, directory, step_count=1)

    assert update.step_count == count_charged_steps(directory) == PLANNED_STEP_COUNT


@pytest.mark.parametrize("ends_job", [False, True])
def test_steps_of_a_round_without_submit_count_later(cluster, directory, ends_job):
    trainer = create_trainer(model := create_model(), directory)
    with contextlib.closing(join_federation(model, directory)) as rounds:
        next(rounds)
        for _ in range(2):
            trainer.take_step()
        trained_weight = model[0].weight.detach().clone()
        if not ends_job:
            cluster.close_round()
            training_round = next(rounds)
            base_weight = model[0].weight.detach().clone()
            training_round.submit(trainer.example_counts)
            assert_close(
                model[0].weight, (base_weight + trained_weight) / 2
            )  # it moved to a new version
    (update,) = train_rounds(cluster, directory, 0, 1) if ends_job else commit_updates(cluster)

    assert update.step_count == (2 if ends_job else 1)
    assert not list(directory.glob("unsubmitted*"))


def test_finished_study_ends_both_loops_and_no_error_is_reported(cluster, directory):
    trainer = create_trainer(model := create_model(), directory)
    try:
        for training_round in join_federation(model, directory):
            trainer.take_step()
            assert (training_round.submit(EXAMPLE_COUNTS) is None) == training_round.is_finished
            cluster.operator.finish_study()
        trainer = create_trainer(model := create_model(), directory)
        with join_continuously(model, directory, EXAMPLE_COUNTS) as site:
            while trainer.take_step():
                site.finish_step()
    finally:
        cluster.operator.resume_study()
    report_error(directory, ValueError())

    assert [line.record.kind for line in read_log(directory)] == ["update"]
    assert directory.name not in cluster.operator.get_status().site_errors


@pytest.mark.parametrize(
    ("changes", "is_sent"),
    [
        ({}, True),
        ({"delta": 1e-6, "epsilon": 8}, True),
        ({"epsilon": 0.5}, False),
        ({"delta": 1e-9}, False),
    ],
    ids=str,
)
def test_stored_update_is_sent_only_within_the_current_budget(
    cluster, directory, sent_requests, changes, is_sent
):
    kill_point = "blockfed.protocol.sites.UploadPlan.build_frame"
    job = KILLED_JOB.replace("range(2)", f"range({PLANNED_STEP_COUNT - 1})")
    command = [sys.executable, "-c", job, directory, kill_point]
    assert subprocess.run(command, cwd=ROOT_DIRECTORY).returncode == -signal.SIGKILL
    table = BudgetLedger(directory).read_budget().model_dump() | changes
    (directory / "policy.toml").write_text(tomli_w.dumps({"differential_privacy": table}))

    with Client(directory) as client, contextlib.suppress(PolicyError):
        for submission in client.pending_submissions:
            submission.wait_until_accepted(60)

    assert bool(sent_requests) == any(directory.glob("outbox/*.json")) == is_sent
    resumed_epsilons = [line.record.epsilon for line in read_log(directory)][1:]
    assert resumed_epsilons == [BudgetLedger(directory).compute_spent_epsilon()] * is_sent
