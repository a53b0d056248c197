"""`max_local_epochs` and `steps_per_round`, judged by the committed values."""

import contextlib
import sys
from functools import partial

import pytest
import torch
from prodigyopt import Prodigy
from torch import distributed, nn

from blockfed import BlockfedError
from blockfed.errors import ConfigurationError
from blockfed.model.config import BlockConfig, Settings
from blockfed.site.rounds import RoundInfo
from blockfed.torch import StaleWeightsError, join_continuously, join_federation, register_load_hook
from blockfed.torch.tensors.arrays import get_local_values
from blockfed.torch.tensors.tensor_file import TensorFile
from tests.support import wait_until
from tests.torch_adapter.models import MultimodalModel, train_model
from tests.torch_adapter.optimizers import create_schedule_free
from tests.torch_adapter.step_model import TIMEOUT, StepModel, train_step, wait_for_merge
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_held_progress import train_masters

COUNTS = {"rare": 8}
BATCH_SIZE = 4  # two steps are an epoch
KEYS = ("training.max_local_epochs", "modalities.rare.max_local_epochs")


@pytest.fixture
def set_limits(federation):
    def change_settings(common, rare, min_contributors=1):
        values = dict(zip(KEYS, (common, rare), strict=True))
        values["modalities.rare.min_contributors"] = min_contributors
        federation.operator.change_settings(values, TIMEOUT)

    yield change_settings
    change_settings(None, None, min_contributors=2)


def join(federation, model, directory=None, **options):
    directory = directory or federation.enroll_site()
    return join_continuously(model, directory, COUNTS, timeout=TIMEOUT, **options)


def train_steps(site, model, indexes):
    for index in indexes:
        train_step(model, index)
        site.finish_step(example_count=BATCH_SIZE)


def get_update(federation, number):
    (update,) = federation.operator.get_record(number, TIMEOUT).ledger.updates
    return update


def test_block_has_the_smallest_limit_of_its_modalities():
    limits = {"xray": {"max_local_epochs": "inf"}, "slide": {"max_local_epochs": 1}}
    settings = Settings(training={"max_local_epochs": 2}, modalities=limits)
    expected = {(): 2, ("xray",): float("inf"), ("xray", "report"): 2, ("xray", "slide"): 1}

    for modalities, limit in expected.items():
        block = BlockConfig(name="block", tensors=["*"], modalities=modalities)
        assert Settings.decode(settings.encode()).get_max_local_epochs(block) == limit
    assert b"training" not in Settings().encode()  # release 0.2.0 refuses the key


@pytest.mark.parametrize("value", [0, -1, "nan", "many"])
def test_invalid_limit_is_refused(federation, value):
    with pytest.raises(BlockfedError, match="max_local_epochs"):
        federation.operator.change_settings({KEYS[0]: value}, TIMEOUT)


def test_each_block_stops_at_its_limit_which_can_change(federation, set_limits, caplog):
    set_limits(common=2, rare=1)
    with join(federation, model := StepModel()) as site:
        train_steps(site, model, range(3))
        assert site.limited_blocks == {"rare"}
        train_steps(site, model, range(3, 6))  # the last limit starts the update
        set_limits(common=0.5, rare=1.5)
        wait_for_merge(site, first_number := federation.commit_updates())
        assert not site.limited_blocks
        train_steps(site, model, range(6, 10))
        second_number = federation.commit_updates()

    assert federation.fetch_values("common", 10) == [1, 1, 1, 1, 0, 0, 1, 0, 0, 0]
    assert federation.fetch_values("rare", 10) == [1, 1, 0, 0, 0, 0, 1, 1, 1, 0]
    assert model.local[:10].tolist() == [1] * 10
    assert get_update(federation, first_number).step_count == 4
    assert get_update(federation, second_number).example_counts == {"common": 8, "rare": 8}
    assert get_update(federation, second_number).trained_counts == {"common": 4, "rare": 8}
    assert "blocks 'rare' reached max_local_epochs=1," in caplog.text


def test_limits_before_the_snapshot_need_no_file(federation, set_limits, monkeypatch):
    monkeypatch.delattr(TensorFile, "write_tensors")
    set_limits(common=2, rare=1)
    with join(federation, model := StepModel()) as site:
        train_steps(site, model, range(3))
        site.example_counts = {"common": 8, "rare": 0}  # the snapshot must still keep that copy
        train_steps(site, model, range(3, 12))
        assert site.limited_blocks == {"common", "rare"}
        site._gather_counted_state()
        assert model.rare[:4].tolist() == [1, 1, 0, 0]
        assert model.common[11] == 0
        federation.commit_updates()


def test_tensor_file_returns_every_shape_and_dtype(tmp_path):
    first = {"odd": torch.tensor([True, False, True]), "empty": torch.empty(0, 3)}
    second = {"scalar": torch.tensor(7), "transposed": torch.randn(500, 300).bfloat16().T}
    file = TensorFile(tmp_path)
    file.write_tensors(first)
    file.write_tensors(second)
    file["scalar"].zero_()

    torch.testing.assert_close(dict(file), first | second, rtol=0, atol=0)


def test_limit_applies_once_for_each_round_that_a_block_is_held(federation, set_limits):
    set_limits(common=2, rare=2, min_contributors=2)
    with join(federation, model := StepModel()) as site:
        train_steps(site, model, range(5))
        wait_for_merge(site, federation.commit_updates())
        set_limits(common=2, rare=2)
        train_steps(site, model, range(5, 10))
        federation.commit_updates()

    assert federation.fetch_values("rare", 10) == [1, 1, 1, 1, 0, 1, 1, 1, 1, 0]


def test_limit_applies_once_for_each_missed_round(federation, set_limits, monkeypatch):
    set_limits(common=1, rare=1)
    with join(federation, model := StepModel()) as site:
        train_steps(site, model, range(3))
        for start, round_count in ((3, 0.9), (6, 1.1), (9, 2.1), (12, 3.1)):  # max_staleness is 2
            with monkeypatch.context() as patch:
                patch.setattr(RoundInfo, "seconds_to_deadline", -round_count * 3600)
                site.finish_step(example_count=0)
                train_steps(site, model, range(start, start + 3))
        wait_for_merge(site, federation.commit_updates())
        site.finish_step(example_count=0)  # the carried steps are at the limit
        federation.commit_updates()

    assert federation.fetch_values("rare", 15) == [1, 1, 0, 0, 0, 0, *[0.5, 0.5, 0] * 2, 0, 0, 0]


@pytest.mark.parametrize("is_early_exit", [False, True])
def test_limit_lasts_across_jobs(federation, set_limits, is_early_exit):
    set_limits(common=2, rare=2)
    directory = federation.enroll_site()
    with (
        contextlib.suppress(SystemExit),
        join(federation, model := StepModel(), directory, steps_per_round=2) as site,
    ):
        train_steps(site, model, range(6))
        if is_early_exit:
            sys.exit(0)
    federation.commit_updates()
    with join(federation, model := StepModel(), directory) as site:
        train_steps(site, model, range(6, 10))
        federation.commit_updates()

    assert federation.fetch_values("common", 10) == [1, 1, 0.5, 0.5, 0, 0, 1, 1, 0, 0]


def test_steps_per_round_limits_the_carried_steps(federation, set_limits, caplog):
    set_limits(common=None, rare=None)
    with join(federation, model := StepModel(), steps_per_round=2) as site:
        train_steps(site, model, range(9))
        wait_for_merge(site, federation.commit_updates())
        train_steps(site, model, range(9, 11))
        number = federation.commit_updates()

    assert federation.fetch_values("common", 11) == [1, 1, *[0.5] * 4, 0, 0, 0, 1, 1]
    assert get_update(federation, number).step_count == 4
    assert "reached steps_per_round=2" in caplog.text


def test_limit_does_not_hide_a_stale_copy(federation, set_limits):
    set_limits(common=1, rare=1)
    with join(federation, model := StepModel()) as site:
        for index in range(20):
            train_step(model, 0)
            with torch.no_grad():
                model.common[index * 100 : (index + 1) * 100] += 1
            site.finish_step(example_count=BATCH_SIZE)
        stale_values = model.common.detach().clone()
        wait_for_merge(site, federation.commit_updates())
        model.common.data.copy_(stale_values)
        with pytest.raises(StaleWeightsError, match="'common' jumped"):
            train_steps(site, model, range(2))


def test_loop_of_rounds_limits_reported_steps(federation, set_limits, caplog):
    set_limits(common=1.5, rare=0.5)
    model, directory = StepModel(), federation.enroll_site()
    rounds = join_federation(model, directory, round_count=2, timeout=TIMEOUT)
    for start, training_round in zip((0, 4), rounds, strict=True):
        assert "limits only the steps" not in caplog.text
        for index in range(start, start + 4):
            train_step(model, index)
            if start == 0:
                training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
        assert training_round.limited_blocks == (set() if start else {"common", "rare"})
        training_round.submit(COUNTS)
        number = federation.commit_updates()

    assert federation.fetch_values("common", 8) == [1, 1, 1, 0, 1, 1, 1, 1]
    assert federation.fetch_values("rare", 8) == [1, 0, 0, 0, 1, 1, 1, 1]
    assert get_update(federation, number - 1).trained_counts["rare"] == 4
    assert "limits only the steps" in caplog.text


def train_unskippable_step(model, index):
    """An optimizer with a step hook does not skip a limited block."""
    model.zero_grad()
    model(index).backward()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    optimizer.register_step_post_hook(lambda *_: None)
    optimizer.step()


@pytest.mark.parametrize(
    ("take_step", "step_count"), [(train_step, 2), (train_step, 3), (train_unskippable_step, 2)]
)
def test_limit_keeps_an_edit_after_the_last_step(federation, set_limits, take_step, step_count):
    set_limits(common=1, rare=1)
    model, directory = StepModel(), federation.enroll_site()
    for training_round in join_federation(model, directory, round_count=1, timeout=TIMEOUT):
        for index in range(step_count):
            take_step(model, index)
            training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
        model.common.data.clamp_(max=0.25)
        training_round.submit(COUNTS)
        federation.commit_updates()

    assert federation.fetch_values("common", 3) == [0.25, 0.25, 0]
    assert federation.fetch_values("rare", 3) == [1, 1, 0]


def test_limit_keeps_a_permutation_after_the_last_step(federation, set_limits):
    set_limits(common=1, rare=1)
    model, directory = StepModel(), federation.enroll_site()
    for training_round in join_federation(model, directory, round_count=1, timeout=TIMEOUT):
        for index in range(3):
            train_step(model, index)
            training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
        model.common.data.copy_(model.common.roll(1))
        training_round.submit(COUNTS)
        federation.commit_updates()

    assert federation.fetch_values("common", 5) == [0, 1, 1, 0, 0]


def test_limit_of_a_held_block_lasts_across_loops_of_rounds(federation, set_limits):
    directory = federation.enroll_site()
    for indexes, min_contributors in ((range(2), 2), (range(2, 6), 1)):
        set_limits(common=1, rare=1, min_contributors=min_contributors)
        model = StepModel()
        for training_round in join_federation(model, directory, round_count=1, timeout=TIMEOUT):
            for index in indexes:
                train_step(model, index)
                training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
            training_round.submit(COUNTS)
            federation.commit_updates()

    assert federation.fetch_values("rare", 6) == [1, 1, 1, 1, 0, 0]


@pytest.mark.parametrize("is_continuous", [False, True])
def test_steps_beyond_the_limit_leave_the_iterate(federation, set_limits, is_continuous):
    set_limits(common=2, rare=1)
    model = StepModel()
    optimizer = create_schedule_free(model.parameters(), lr=1)

    def train_model(finish_step):
        for index in range(4):
            model.zero_grad()
            model(index).backward()
            optimizer.step()
            finish_step(example_count=BATCH_SIZE)

    if is_continuous:
        with join(federation, model) as site:
            train_model(site.finish_step)
    else:
        for training_round in join_federation(model, federation.enroll_site(), timeout=TIMEOUT):
            train_model(partial(training_round.finish_step, COUNTS))
            training_round.submit(COUNTS)
            break
    federation.commit_updates()

    assert optimizer.state[model.common]["z"][:4].tolist() == [1, 1, 1, 1]
    assert optimizer.state[model.rare]["z"][:4].tolist() == [1, 1, 0, 0]


@pytest.mark.parametrize("load_mode", ["train", "eval"])
def test_values_at_the_limit_are_in_the_mode_of_the_load(federation, set_limits, load_mode):
    def take_step(model, optimizer):
        optimizer.train()
        model.zero_grad()
        model(0).backward()
        optimizer.step()

    def create_trainer(step_count):
        optimizer = create_schedule_free((model := StepModel()).parameters(), lr=1)
        for _ in range(step_count):
            take_step(model, optimizer)
        getattr(optimizer, load_mode)()
        return model, optimizer

    set_limits(common=2, rare=1)
    model, optimizer = create_trainer(20)
    for training_round in join_federation(model, federation.enroll_site(), timeout=TIMEOUT):
        for _ in range(4):
            take_step(model, optimizer)
            training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
        optimizer.eval()
        training_round.submit(COUNTS)
        break
    federation.commit_updates()

    start, end = (create_trainer(count)[0].rare[0].item() for count in (20, 22))
    assert federation.fetch_values("rare", 1) == pytest.approx([end - start], abs=0.01)


def test_loop_of_rounds_reports_its_examples_for_the_threshold(federation):
    model = StepModel()
    loop = join_federation(model, federation.enroll_site(), timeout=TIMEOUT)
    training_round = next(loop)
    train_step(model, 0)
    training_round.finish_step(COUNTS, example_count=3)
    training_round.submit(COUNTS)
    first_number = federation.commit_updates()
    next(loop).submit(COUNTS)  # offers the held block without a further step

    for number in (first_number, federation.commit_updates()):
        assert set(get_update(federation, number).trained_counts.values()) == {3}


def test_limit_after_skipped_steps_keeps_the_held_progress(federation, set_limits):
    set_limits(common=1, rare=1, min_contributors=2)
    model = StepModel()
    loop = join_federation(model, federation.enroll_site(), timeout=TIMEOUT)
    training_round = next(loop)
    train_step(model, 0)
    training_round.submit(COUNTS)
    federation.commit_updates()
    training_round = next(loop)
    while "rare" not in training_round.limited_blocks:  # as if a gradient scaler skipped them
        training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
    train_step(model, 1)
    training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
    training_round.submit(COUNTS)

    assert model.rare[:2].tolist() == [1, 0]


def test_steps_beyond_the_limit_stay_out_of_the_momentum(federation, set_limits):
    set_limits(common=1, rare=1)
    model = StepModel()
    optimizer = torch.optim.SGD(model.parameters(), lr=1, momentum=0.5)
    directory = federation.enroll_site()
    for training_round in join_federation(model, directory, round_count=2, timeout=TIMEOUT):
        for index in range(3):
            optimizer.zero_grad()
            model(index).backward()
            optimizer.step()
            training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
        training_round.submit(COUNTS)
        federation.commit_updates()

    assert [value > 0 for value in federation.fetch_values("common", 3)] == [True, True, False]


def test_limit_keeps_an_edit_after_steps_of_a_private_block(federation, set_limits):
    set_limits(common=1, rare=1)
    model = StepModel()
    for training_round in join_federation(model, federation.enroll_site(), timeout=TIMEOUT):
        for index in range(3):
            train_step(model, index)
            training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
        torch.optim.SGD([model.local], lr=1).step()
        model.common.data[3] = 7
        training_round.submit(COUNTS)
        break
    federation.commit_updates()

    assert federation.fetch_values("common", 4) == [1, 1, 0, 7]


def test_counted_examples_do_not_limit_a_loop_of_rounds(federation, set_limits):
    set_limits(common=2, rare=2)
    model, directory = StepModel(), federation.enroll_site()
    with join(federation, model, directory, steps_per_round=3) as site:
        train_steps(site, model, range(4))
    federation.commit_updates()
    for training_round in join_federation(model, directory, timeout=TIMEOUT):
        for index in range(2):
            train_step(model, index)
            training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
        assert not training_round.limited_blocks
        break


def test_counted_examples_do_not_limit_a_continuous_loop(federation, set_limits):
    set_limits(common=2, rare=2)
    model, directory = StepModel(), federation.enroll_site()
    for training_round in join_federation(model, directory, timeout=TIMEOUT):
        for index in range(3):
            train_step(model, index)
            training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
        training_round.submit(COUNTS)
        break
    with join(federation, model, directory) as site:
        train_steps(site, model, [3])
        number = federation.commit_updates()
        wait_until(
            lambda: site.finish_step(example_count=0) or site.base_version == number, TIMEOUT
        )
        train_steps(site, model, [4, 5])
        assert not site.limited_blocks


def test_pause_does_not_count_as_missed_rounds(federation, set_limits, monkeypatch):
    set_limits(common=1, rare=1)
    with join(federation, model := StepModel()) as site:
        train_steps(site, model, range(2))
        merger = site._merger
        info = merger._info
        monkeypatch.setattr(RoundInfo, "seconds_to_deadline", -2.5 * 3600)
        for is_paused, seconds in ((True, 1), (False, 2.4 * 3600)):
            status = info.status.replace(is_paused=is_paused)
            merger._record_info(RoundInfo(status, info.received_at + seconds))
        train_steps(site, model, range(2, 4))
        monkeypatch.undo()
        assert model.common[:4].tolist() == [1, 1, 0, 0]


def train_step_by_hand(model, index):
    model.common.data[index] += 1


@pytest.mark.parametrize("take_step", [train_unskippable_step, train_masters, train_step_by_hand])
def test_edit_does_not_lift_the_limit_of_an_optimizer_that_cannot_skip(
    federation, set_limits, take_step
):
    set_limits(common=1, rare=1)

    submit_edit_after_limit(StepModel(), federation.enroll_site(), take_step)
    federation.commit_updates()

    assert federation.fetch_values("common", 4) == [0.25, 0.25, 0, 0]


def submit_edit_after_limit(model, site_directory, take_step):
    """The first job trains beyond the limit and gets an error. The second one follows it."""
    for skips_limited_blocks in (False, True):
        with contextlib.closing(join_federation(model, site_directory, timeout=TIMEOUT)) as loop:
            training_round = next(loop)
            for index in (0, 1, 2, 4095):
                if not (skips_limited_blocks and training_round.limited_blocks):
                    take_step(model, index)
                    training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
            getattr(model, "module", model).common.data.clamp_(max=0.25)
            error = pytest.raises(ConfigurationError, match="'common' changed beyond max_local")
            with contextlib.nullcontext() if skips_limited_blocks else error:
                training_round.submit(COUNTS)


def test_steps_beyond_the_limit_do_not_raise_the_step_size_of_prodigy(federation, set_limits):
    set_limits(common=1, rare=1)
    optimizer = Prodigy((model := StepModel()).parameters())
    for training_round in join_federation(model, federation.enroll_site(), timeout=TIMEOUT):
        for _ in range(100):
            optimizer.zero_grad()
            (model.common - 1).square().mean().backward()
            optimizer.step()
            training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
        break

    assert optimizer.param_groups[0]["d"] < 10


def test_excess_steps_do_not_call_a_load_hook(federation, set_limits):
    set_limits(common=1, rare=1)
    model, names = StepModel(), []
    register_load_hook(model, lambda name, _: names.append(name))
    for training_round in join_federation(model, federation.enroll_site(), timeout=TIMEOUT):
        names.clear()
        for index in range(4):
            train_unskippable_step(model, index)
            training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
        assert not names
        break


def run_unskippable_rank(rank, directory, site_directories):
    join_process_group(rank, directory)
    mesh = distributed.init_device_mesh("cpu", (2,))
    setups = [
        (distributed.fsdp.fully_shard(StepModel(), mesh=mesh), train_unskippable_step),
        (nn.parallel.DistributedDataParallel(StepModel()), train_masters),
    ]
    for (model, take_step), path in zip(setups, site_directories, strict=True):
        submit_edit_after_limit(model, path, take_step)
    distributed.destroy_process_group()


def test_edit_does_not_lift_the_limit_on_several_ranks(federation, set_limits, tmp_path):
    set_limits(common=1, rare=1)
    site_directories = federation.enroll_site(), federation.enroll_site()

    torch.multiprocessing.spawn(run_unskippable_rank, (tmp_path, site_directories), nprocs=2)

    federation.commit_updates(2)
    values = federation.fetch_values("common", 4096)
    assert values[:2] == [0.25, 0.25]
    assert not any(values[2:])


def edit_second_shard(rank, directory, site_directory):
    """In the first job, the step beyond the limit changes only the first rank's shard."""
    join_process_group(rank, directory)
    mesh = distributed.init_device_mesh("cpu", (2,))
    for take_step in (train_unskippable_step, train_step):
        model = distributed.fsdp.fully_shard(StepModel(), mesh=mesh)
        with contextlib.closing(join_federation(model, site_directory, timeout=TIMEOUT)) as loop:
            training_round = next(loop)
            for index in range(3):
                take_step(model, index)
                training_round.finish_step(COUNTS, example_count=BATCH_SIZE)
            get_local_values(model.common)[-1] = rank / 4
            error = pytest.raises(ConfigurationError, match="'common' changed beyond max_local")
            with contextlib.nullcontext() if take_step is train_step else error:
                training_round.submit(COUNTS)
    distributed.destroy_process_group()


def test_edit_of_the_second_shard_is_kept_or_refused(federation, set_limits, tmp_path):
    set_limits(common=1, rare=1)

    torch.multiprocessing.spawn(edit_second_shard, (tmp_path, federation.enroll_site()), nprocs=2)

    federation.commit_updates()
    assert federation.fetch_values("common", 4096) == [1, 1, *[0] * 4093, 0.25]


def test_block_with_a_count_by_name_is_limited_by_a_modalitys_examples(federation, set_limits):
    set_limits(common=1, rare=1)
    model, counts = StepModel(), {"common": 8}
    with join_continuously(model, federation.enroll_site(), counts, timeout=TIMEOUT) as site:
        for index in range(2):
            train_step(model, index)
            site.finish_step(example_count={"rare": BATCH_SIZE})
        assert site.limited_blocks == {"common"}


def test_limit_restores_a_buffer_that_each_step_replaces(cluster, enroll_site):
    cluster.operator.change_settings({KEYS[0]: 1}, TIMEOUT)
    model, counts = MultimodalModel(), {"report": 16, "xray": 16}
    layer = model.encoders["xray"][1]
    for training_round in join_federation(model, enroll_site(), timeout=TIMEOUT):
        for index in range(2):
            train_model(model)
            layer.running_mean = torch.full((8,), index + 1.0)
            training_round.finish_step(counts, example_count=16)
        training_round.submit(counts)
        break

    assert layer.running_mean.tolist() == [1] * 8
