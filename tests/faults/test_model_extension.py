"""A federation of five modalities gains a sixth, while its sites train and its leader fails.

Its model has the probe's blocks, for the history checker, and a small network that learns.
"""

import cmath
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import torch
from torch import nn

from blockfed.operator.audit import list_actions, verify_history
from blockfed.testing import LocalCluster
from blockfed.testing.faults.plan import Plan, RunDirectory
from blockfed.testing.faults.site import RecordingSite
from blockfed.testing.history import Probe, check_history
from blockfed.testing.history.events import OBSERVER, OPERATOR, Extension, LatestRead, Outcome
from blockfed.testing.record import read_events
from blockfed.torch import join_continuously, join_federation, record_batch
from tests.faults.harness import TIMEOUT_SECONDS, remove_data_directories
from tests.support import wait_until, write_init_inputs

PROBE = Probe()  # its modalities are text and image, and later rare
OLD_MODALITIES, NEW_MODALITY = ["ecg", "labs", "ct"], "rare"
ANGLES = {"ecg": 0.8, "labs": -0.8, "ct": 0.5, NEW_MODALITY: -1}
EQUIPPED_SITES = ["equipped-0", "equipped-1", "equipped-2"]
TORCH_SITES = [*EQUIPPED_SITES, "in-rounds", "continuous"]
SITE_COUNT = PROBE.site_count + len(TORCH_SITES)
EXAMPLE_COUNT, STEP_COUNT = 64, 10
EXTENSION_NUMBER, LAST_NUMBER = 4, 9


def build_module(modalities):
    module, tensors = nn.Module(), PROBE.create_initial_tensors()
    for name in ("trunk.weight", "trunk.running_mean", "head.local.weight"):  # every site has these
        parent, (*path, leaf) = module, name.split(".")
        for part in path:
            parent.add_module(part, parent := getattr(parent, part, nn.Module()))
        parent.register_buffer(leaf, torch.from_numpy(tensors[name]))
    module.net = nn.ModuleDict({name: build_layer() for name in ("output", *modalities)})
    return module


def build_layer():
    layer = nn.Linear(2, 2, bias=False)
    nn.init.eye_(layer.weight)
    return layer


def compute_losses(module, seed):
    """Return each task's loss. Each modality shows the target, rotated by its own angle."""
    targets = torch.randn(EXAMPLE_COUNT, 2, generator=torch.Generator().manual_seed(seed))
    losses = {}
    for name in (name for name in ANGLES if name in module.net):
        inputs = torch.view_as_real(torch.view_as_complex(targets) * cmath.rect(1, ANGLES[name]))
        record_batch(module, {name: inputs})
        weight = module.net.output.weight  # a new encoder trains behind fixed shared layers
        outputs = module.net[name](inputs) @ (weight.detach() if name == NEW_MODALITY else weight).T
        losses[name] = (outputs - targets).square().mean()
    return losses


def run_step(module, optimizer, site):
    optimizer.zero_grad()
    sum(compute_losses(module, TORCH_SITES.index(site)).values()).backward()
    optimizer.step()


def train_in_rounds(directory, module, last_base):
    optimizer = torch.optim.SGD(module.parameters(), lr=0.04)
    counts = {name: EXAMPLE_COUNT for name in module.net if name != "output"}
    for training_round in join_federation(module, directory, timeout=TIMEOUT_SECONDS):
        for _ in range(STEP_COUNT):
            run_step(module, optimizer, directory.name)
        outcome = training_round.submit(counts).wait(TIMEOUT_SECONDS)
        assert set(outcome.counted_blocks) == {f"net.{name}" for name in module.net}
        if training_round.base_version == last_base:
            break


def train_and_add_encoder(directory):
    train_in_rounds(directory, module := build_module(OLD_MODALITIES), EXTENSION_NUMBER - 1)
    module.net[NEW_MODALITY] = build_layer()
    train_in_rounds(directory, module, LAST_NUMBER - 1)


def train_continuously(directory, stop_requested):
    module, counts = build_module(OLD_MODALITIES), dict.fromkeys(OLD_MODALITIES, EXAMPLE_COUNT)
    optimizer = torch.optim.SGD(module.parameters(), lr=0.04)
    options = {"steps_per_round": STEP_COUNT, "timeout": TIMEOUT_SECONDS}
    with join_continuously(module, directory, counts, **options) as site:
        while not stop_requested.wait(0.01):
            run_step(module, optimizer, directory.name)
            site.finish_step(example_count=EXAMPLE_COUNT)


def train_probe_site(run, name):
    with RecordingSite(run, name) as site:
        while (base := site.fetch_version(site_blocks_only=True)).number < LAST_NUMBER:
            blocks = [block for block in PROBE.block_names if block in base.block_revisions]
            counts = dict.fromkeys(blocks, 10 + 7 * PROBE.site_names.index(name))
            update = site.create_update(base, counts)
            site.wait_for_outcome(update, site.submit_update(update, base))


def write_inputs(directory, probe_config, modalities):
    directory.mkdir()
    module, tensors = build_module(modalities), PROBE.create_initial_tensors()
    tensors |= {name: value.numpy() for name, value in module.state_dict().items()}
    tables = re.split(r"(?m)^(?=\[)", probe_config) + [
        f'[[blocks]]\nname = "net.{name}"\ntensors = ["net.{name}.*"]\n'
        f"modalities = {[name] if name in modalities else []}\n"
        for name in module.net
    ]
    if NEW_MODALITY not in modalities:
        tables = [table for table in tables if NEW_MODALITY not in table]
        tensors = {name: value for name, value in tensors.items() if NEW_MODALITY not in name}
    return write_init_inputs(directory, "".join(tables), tensors)


def evaluate_version(version):
    module = build_module([*OLD_MODALITIES, NEW_MODALITY])
    module.load_state_dict({k: torch.tensor(v) for k, v in version.tensors.items()}, strict=False)
    return {name: loss.item() for name, loss in compute_losses(module, seed=100).items()}


def extend_during_leader_loss(cluster, executor, paths):
    """The paused worker delays the change after its audit entry, and before its commit."""
    leader, operator = cluster.get_leader(), cluster.operator
    cluster.workers[0].pause()
    extension = executor.submit(operator.extend_model, *paths, TIMEOUT_SECONDS)
    wait_until(lambda: list_actions(operator)[-1].command == "model extend", TIMEOUT_SECONDS)
    leader.kill()
    cluster.workers[0].resume()
    number = extension.result()
    leader.start()
    return number


def test_federation_gains_a_sixth_modality_under_load_and_leader_loss(tmp_path, monkeypatch):
    def observe_probe_blocks(probe, tensors, *arguments, **options):
        tensors = {name: value for name, value in tensors.items() if not name.startswith("net.")}
        return observe_version(probe, tensors, *arguments, **options)

    def are_all_accepted():
        for site in sites:
            assert not site.done(), site.result()
        counts = cluster.operator.get_status(TIMEOUT_SECONDS).update_counts
        return counts.get("accepted") == SITE_COUNT

    observe_version = Probe.observe_version
    monkeypatch.setattr(Probe, "observe_version", observe_probe_blocks)
    run, stop_requested = RunDirectory(tmp_path), threading.Event()
    plan = Plan(probe=PROBE, round_seconds=3600, call_timeout_seconds=TIMEOUT_SECONDS)
    run.write_plan(plan, cluster={"batch_delay_seconds": 0.05})
    config = run.config_path.read_text()
    old_paths = write_inputs(tmp_path / "old", config, OLD_MODALITIES)
    new_paths = write_inputs(tmp_path / "new", config, [*OLD_MODALITIES, NEW_MODALITY])
    with ExitStack() as stack:
        stack.callback(remove_data_directories, tmp_path)
        cluster = stack.enter_context(LocalCluster(*old_paths, tmp_path, worker_count=2))
        for name in plan.actor_names:
            cluster.enroll_site(name, [m for m in PROBE.get_modalities(name) if m != NEW_MODALITY])
        *equipped, in_rounds, continuous = (
            cluster.enroll_site(n, OLD_MODALITIES) for n in TORCH_SITES
        )
        assert len(cluster.operator.get_registry().modalities) == 5
        executor = stack.enter_context(ThreadPoolExecutor(SITE_COUNT + 1))
        stack.callback(stop_requested.set)
        sites = [
            executor.submit(
                train_in_rounds, in_rounds, build_module(OLD_MODALITIES), LAST_NUMBER - 1
            ),
            executor.submit(train_continuously, continuous, stop_requested),
            *(executor.submit(train_and_add_encoder, directory) for directory in equipped),
            *(executor.submit(train_probe_site, run, name) for name in PROBE.site_names),
        ]

        for number in range(1, LAST_NUMBER + 1):
            wait_until(are_all_accepted, TIMEOUT_SECONDS)
            if number != EXTENSION_NUMBER:
                assert cluster.close_round() == number
                continue
            assert extend_during_leader_loss(cluster, executor, new_paths) == number
            for name in PROBE.site_names:
                cluster.operator.update_site(name, modalities=PROBE.get_modalities(name))
            for name in EQUIPPED_SITES:
                cluster.operator.update_site(name, modalities=[*OLD_MODALITIES, NEW_MODALITY])

        stop_requested.set()
        for site in sites:
            site.result()
        with RecordingSite(run, OBSERVER, is_observer=True) as observer:
            losses = [evaluate_version(observer.fetch_version(n)) for n in range(LAST_NUMBER + 1)]
        assert len(cluster.operator.get_registry().modalities) == 6
        updates = cluster.operator.get_record(EXTENSION_NUMBER + 1).ledger.updates
        assert [update.base_version for update in updates] == [EXTENSION_NUMBER - 1] * SITE_COUNT
        assert not any(verify_history(cluster.operator, TIMEOUT_SECONDS).faults.values())

    assert losses[-1][NEW_MODALITY] < losses[EXTENSION_NUMBER][NEW_MODALITY] / 5
    for name in OLD_MODALITIES:
        assert (
            max(loss[name] for loss in losses[EXTENSION_NUMBER:])
            <= losses[EXTENSION_NUMBER - 1][name]
        )
    events = read_events(run.record_directory)
    assert sum("encoder.rare" in e.counted_blocks for e in events if isinstance(e, Outcome)) == 12
    events.append(LatestRead(actor=OPERATOR, number=LAST_NUMBER, is_final=True))
    extension = Extension(actor=OPERATOR, number=EXTENSION_NUMBER, blocks={"encoder.rare"})
    assert check_history(PROBE, [*events, extension]) == []
    for wrong_number in (EXTENSION_NUMBER - 1, EXTENSION_NUMBER + 1):
        assert check_history(PROBE, [*events, extension.replace(number=wrong_number)])
