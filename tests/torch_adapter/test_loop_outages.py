"""Outages and operator commands neither end a loop nor lose its training."""

import contextlib
import shutil
import signal
import subprocess
import sys

import numpy as np
import pytest

from blockfed import Client
from blockfed.testing import LocalCluster
from blockfed.torch import StaleWeightsError, join_continuously, join_federation, record_batch
from blockfed.torch.termination import EXIT_STATUS
from tests.support import wait_until, write_init_inputs
from tests.torch_adapter.step_model import (
    CONFIG,
    COUNTS,
    TIMEOUT,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)
from tests.torch_adapter.test_continuous import join_site
from tests.torch_adapter.test_termination import (
    CONTEXT,
    start_process,  # noqa: F401
    wait_for_exit_code,
)

COMMON_CONFIG = """
name = "steps"
rounds = { min_contributors = 1, max_staleness = 1 }
cluster = { batch_delay_seconds = 0.05 }
[[blocks]]
name = "common"
tensors = ["common"]
modalities = ["common"]
"""
RARE_BLOCK = '[[blocks]]\nname = "rare"\ntensors = ["rare"]\nmodalities = ["rare"]\n'


def write_inputs(directory, config, names):
    state = StepModel().state_dict()
    return write_init_inputs(directory, config, {name: state[name].numpy() for name in names})


def build_model(names):
    model = StepModel()
    for name in model.state_dict().keys() - set(names):
        delattr(model, name)
    model.register_forward_pre_hook(lambda x, _: record_batch(x, {name: [True] for name in names}))
    return model


def terminate_in_outage(site_directory, is_continuous, barrier):
    def wait_for_outage():
        barrier.wait(TIMEOUT)
        barrier.wait(TIMEOUT)

    model = StepModel()
    if is_continuous:
        with join_continuously(model, site_directory, COUNTS, steps_per_round=2) as site:
            wait_for_outage()
            train_steps(site, model, range(2))
            signal.raise_signal(signal.SIGTERM)
            train_steps(site, model, [2])
    for training_round in join_federation(model, site_directory):
        for index in range(3):
            train_step(model, index)
        wait_for_outage()
        signal.raise_signal(signal.SIGTERM)
        training_round.submit(COUNTS)


def test_masking_site_saves_its_training_at_sigterm_in_an_outage(tmp_path, start_process):  # noqa: F811
    config = CONFIG.format(rounds="duration_seconds = 3600")
    config = config.replace("contributors = 1", "contributors = 3").replace("ors = 2", "ors = 3")
    inputs = write_inputs(
        tmp_path, config + "secure_aggregation.enabled = true\n", ["common", "rare", "local"]
    )
    with LocalCluster(*inputs, tmp_path / "cluster", 1, 1) as cluster:
        directories = [cluster.enroll_site(name, ["rare"]) for name in ("rounds", "continuous")]
        barrier = CONTEXT.Barrier(3)
        processes = [
            start_process(terminate_in_outage, directory, is_continuous, barrier)
            for is_continuous, directory in enumerate(directories)
        ]
        barrier.wait(TIMEOUT)
        cluster.replicas[0].pause()
        barrier.wait(TIMEOUT)
        assert list(map(wait_for_exit_code, processes)) == [EXIT_STATUS] * 2
        cluster.replicas[0].resume()

        for directory in directories:
            with join_site(model := StepModel(), directory):
                assert model.common[:4].tolist() == model.rare[:4].tolist() == [1, 1, 1, 0]


def test_new_modality_does_not_end_a_loop_without_its_block(tmp_path, caplog):
    inputs = write_inputs(tmp_path, COMMON_CONFIG + RARE_BLOCK, ["common", "rare"])
    with LocalCluster(*inputs, tmp_path / "cluster", 1, 1) as cluster:
        model, site_directory = build_model(["common"]), cluster.enroll_site("site", ["common"])
        with join_site(model, site_directory, {"common": 1}) as site:
            train_steps(site, model, range(3))
            site.wait_for_upload()
            cluster.operator.update_site("site", modalities=["common", "rare"])
            wait_for_merge(site, cluster.close_round(TIMEOUT))

    assert model.common[:4].tolist() == [1, 1, 0.5, 0]
    assert "the module lacks its blocks 'rare'" in caplog.text


def test_steps_after_a_new_modality_are_carried(tmp_path):
    inputs = write_inputs(tmp_path, COMMON_CONFIG + RARE_BLOCK, names := ["common", "rare"])
    with LocalCluster(*inputs, tmp_path / "cluster", 1, 1) as cluster:
        model, site_directory = build_model(names), cluster.enroll_site("site", ["common"])
        with join_site(model, site_directory, dict.fromkeys(names, 1)) as site:
            train_steps(site, model, range(2))
            site.wait_for_upload()
            cluster.operator.update_site("site", modalities=names)
            train_steps(site, model, [2])
            wait_for_merge(site, cluster.close_round(TIMEOUT))

    assert (model.common[2].item(), model.rare[2].item()) == (0.5, 0.5)


@pytest.mark.parametrize("is_resumed", [False, True], ids=["merge", "next_job"])
@pytest.mark.parametrize(("is_early", "expected_factor"), [(True, 0.5), (False, 0)])
def test_modalities_at_the_merge_decide_for_the_steps_since_the_snapshot(
    tmp_path, is_resumed, is_early, expected_factor
):
    inputs = write_inputs(tmp_path, COMMON_CONFIG + RARE_BLOCK, names := ["common", "rare"])
    counts = dict.fromkeys(names, 1)
    with LocalCluster(*inputs, tmp_path / "c", 1, 1) as cluster, contextlib.ExitStack() as job:
        model, site_directory = build_model(names), cluster.enroll_site("site", ["common"])
        site = job.enter_context(join_site(model, site_directory, counts))
        train_steps(site, model, range(3))
        site.wait_for_upload()
        if is_resumed:
            job.close()
        if is_early:
            cluster.operator.update_site("site", modalities=names)
        number = cluster.close_round(TIMEOUT)
        if is_resumed:
            site = job.enter_context(join_site(model, site_directory, counts))
        else:
            wait_for_merge(site, number)
        assert model.rare[:3].tolist() == [0, 0, expected_factor]
        if not is_early:
            cluster.operator.update_site("site", modalities=names)
        train_steps(site, model, [3])
        job.close()
        cluster.close_round(TIMEOUT)
        job.enter_context(join_site(model := build_model(names), site_directory, counts))
        assert model.common[:4].tolist() == [1, 1, 0.5, 1]
        assert model.rare[:4].tolist() == [0, 0, expected_factor, int(is_early)]


def test_stale_weights_of_a_new_modality_are_not_carried(tmp_path):
    inputs = write_inputs(tmp_path, COMMON_CONFIG + RARE_BLOCK, names := ["common", "rare"])
    with LocalCluster(*inputs, tmp_path / "cluster", 1, 1) as cluster:
        with Client(cluster.enroll_site("other", names)) as client:
            base = client.fetch_version(timeout=TIMEOUT)
            base.tensors["rare"] += np.random.default_rng(0).random(base.tensors["rare"].shape)
            client.submit_update(base, base.tensors, {"rare": 1}, timeout=TIMEOUT)
        cluster.close_round(TIMEOUT)
        model, site_directory = build_model(names), cluster.enroll_site("site", ["common"])
        checkpoint = model.rare.detach().clone()
        with join_site(model, site_directory, dict.fromkeys(names, 1)) as site:
            train_steps(site, model, range(3))
            model.rare.data.copy_(checkpoint)
            site.wait_for_upload()
            cluster.operator.update_site("site", modalities=names)
            with pytest.raises(StaleWeightsError, match="'rare'"):
                wait_for_merge(site, cluster.close_round(TIMEOUT))


def test_extension_does_not_age_held_progress(tmp_path):
    config = COMMON_CONFIG.replace("contributors = 1", "contributors = 2")
    with LocalCluster(*write_inputs(tmp_path, config, ["common"]), tmp_path / "c", 1, 1) as cluster:
        model = build_model(["common"])
        loop = join_federation(model, cluster.enroll_site("site", ["common"]), timeout=TIMEOUT)
        with contextlib.closing(loop):
            training_round = next(loop)
            train_step(model, 0)
            training_round.submit({"common": 1})
            cluster.close_round(TIMEOUT)
            inputs = write_inputs(tmp_path, config + RARE_BLOCK, ["rare"])
            cluster.operator.extend_model(*inputs, TIMEOUT)
            next(loop)
            train_step(model, 1)

    assert model.common[:3].tolist() == [1, 1, 0]


def test_loops_continue_after_a_restore_has_removed_an_extension(tmp_path, caplog):
    def run_command(*arguments):
        subprocess.run([sys.executable, "-m", "blockfed", *arguments], check=True, timeout=TIMEOUT)

    inputs, names = write_inputs(tmp_path, COMMON_CONFIG, ["common"]), ["common", "rare"]
    counts, models = dict.fromkeys(names, 1), [build_model(names), build_model(names)]
    with LocalCluster(*inputs, tmp_path / "cluster", 1, 1) as cluster:
        directories = [cluster.enroll_site(name, ["common"]) for name in "ab"]
        run_command("backup", tmp_path / "backup", "--directory", cluster.federation_directory)
        inputs = write_inputs(tmp_path, COMMON_CONFIG + RARE_BLOCK, ["rare"])
        cluster.operator.extend_model(*inputs, TIMEOUT)
        for name in "ab":
            cluster.operator.update_site(name, modalities=names)
        loop = join_federation(models[0], directories[0], timeout=TIMEOUT)
        with contextlib.closing(loop), join_site(models[1], directories[1], counts) as site:
            next(loop)
            for node in cluster.nodes:
                node.kill()
                shutil.rmtree(node.data_directory)
            replica_directory = cluster.replicas[0].directory
            run_command("restore", tmp_path / "backup", replica_directory, "--highest-version=5")
            for node in cluster.nodes:
                node.start()
            cluster.wait_until_ready()

            training_round = next(loop)
            train_step(models[0], 0)
            training_round.submit(counts)
            number = training_round.base_version
            wait_until(
                lambda: site.finish_step(example_count=0) or site.base_version == number, TIMEOUT
            )
            for index in range(2):
                train_step(models[1], index)
                site.finish_step(example_count=1)
            site.wait_for_upload()
            updates = cluster.operator.get_record(cluster.close_round(TIMEOUT)).ledger.updates

    assert [update.example_counts for update in updates] == [{"common": 1}] * 2
    assert "lacks the appended blocks 'rare'" in caplog.text
