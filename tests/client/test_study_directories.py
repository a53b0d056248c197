"""What the studies of one site's directory share, without a cluster."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.client.site_directory import SiteDirectory, select_study
from blockfed.errors import ConfigurationError
from blockfed.protocol.budget import Mechanism
from blockfed.protocol.evaluation import EvaluationRequest
from blockfed.site import statistics
from blockfed.site.privacy.budget import RECENT_UPDATE_COUNT, STATE_DIRECTORY_NAME, BudgetLedger
from blockfed.site.privacy.budget_accountant import count_steps
from blockfed.site.privacy.egress_log import find_records, read_log
from blockfed.site.privacy.policy import PolicyError, check_participation, read_policy
from blockfed.site.submission.egress import EgressGuard

BOTH_STUDIES = 'allowed_studies = ["default", "lung"]\n'
BUDGET = "[differential_privacy]\nepsilon = 2\ndelta = 1e-5\nexample_counts = { xray = 40 }\n"
MECHANISM = Mechanism(noise_multiplier=3, sample_rate=0.25)


def create_site(directory, policy=BOTH_STUDIES):
    (directory / "policy.toml").write_text(policy)
    return directory, SiteDirectory(directory, "lung").study_path


def spend_budget(directory):
    ledger, step_count = BudgetLedger(directory), 0
    while ledger.charge_step(MECHANISM):
        step_count += 1
    return step_count


@pytest.mark.parametrize("study", [None, "default", "lung"])
def test_study_path_identifies_the_root_and_the_study(tmp_path, study):
    root = tmp_path / "studies" / "hospital"  # resembles the path of a further study

    reopened = SiteDirectory(SiteDirectory(root, study).study_path)

    assert (reopened.root, reopened.study_name) == (root, study or "default")
    assert (reopened.study_path == root) == (study != "lung")


@pytest.mark.parametrize("name", ["", "Lung", "../lung", "a.b", "x" * 41, 7])
def test_invalid_study_name_is_refused(tmp_path, name):
    with pytest.raises(ConfigurationError, match="is not a study's name"):
        SiteDirectory(tmp_path, name)


def test_environment_selects_the_only_study_of_a_process(tmp_path, monkeypatch):
    monkeypatch.setenv("BLOCKFED_STUDY", "lung")

    assert select_study(tmp_path, None).study_name == "lung"
    with pytest.raises(ConfigurationError, match="differs from BLOCKFED_STUDY=lung"):
        select_study(tmp_path, "default")


def test_default_policy_allows_only_the_default_study(tmp_path):
    check_participation(tmp_path)
    with pytest.raises(PolicyError, match="add it to allowed_studies"):
        Client(tmp_path, study="lung")

    assert not list(tmp_path.iterdir())


def test_invalid_policy_allows_no_further_study(tmp_path):
    _, lung = create_site(tmp_path, BOTH_STUDIES + "unknown = 1\n")

    with pytest.raises(ConfigurationError, match="unknown"):
        check_participation(lung)


@pytest.mark.parametrize("study", ["default", "lung"])
def test_nothing_is_sent_to_a_study_that_the_policy_omits(tmp_path, study):
    create_site(tmp_path, 'allowed_studies = ["heart"]\n')
    directory = SiteDirectory(tmp_path, study).study_path
    evaluation = EvaluationRequest.model_construct(example_counts={}, metrics={})

    for send in (
        lambda: EgressGuard(directory).authorize_error("ValueError"),
        lambda: EgressGuard(directory).authorize_evaluation(evaluation),
        lambda: statistics.prepare_report(directory, {"xray": 100}, None, None),
    ):
        with pytest.raises(PolicyError, match=f"does not take part in study '{study}'"):
            send()
    assert not list(read_log(tmp_path))


def test_studies_share_the_policy_and_one_hash_chain(tmp_path):
    default, lung = create_site(tmp_path, BOTH_STUDIES + "min_example_count = 7\n")

    for directory in (lung, default, lung):
        EgressGuard(directory).authorize_error("ValueError")

    assert read_policy(lung).min_example_count == 7
    assert [line.record.study for line in read_log(default)] == ["lung", None, "lung"]
    assert [len(find_records(x, "ValueError")) for x in (default, lung)] == [1, 2]


def test_concurrent_studies_spend_one_budget(tmp_path):
    (tmp_path / "alone").mkdir()
    alone, _ = create_site(tmp_path / "alone", BUDGET)
    directories = create_site(tmp_path, BOTH_STUDIES + BUDGET)
    for directory in (alone, directories[1]):
        BudgetLedger(directory).create_file()

    with ThreadPoolExecutor() as pool:
        step_counts = list(pool.map(spend_budget, directories))

    assert sum(step_counts) == spend_budget(alone) > 10
    assert count_steps(BudgetLedger(tmp_path).read_file().charges).total() == sum(step_counts)


def test_updates_of_one_study_neither_permit_nor_displace_those_of_another(tmp_path):
    create_site(tmp_path, BOTH_STUDIES + BUDGET)
    (ledger := BudgetLedger(tmp_path)).create_file()
    ledger.record_update("pending")

    for index in range(RECENT_UPDATE_COUNT + 1):
        ledger.record_update(str(index), "lung")

    assert list(ledger.read_update_epsilons(None)) == ["pending"]
    expected_ids = [str(index + 1) for index in range(RECENT_UPDATE_COUNT)]
    assert list(ledger.read_update_epsilons("lung")) == expected_ids


def test_lost_ledger_recovers_the_charges_that_a_further_study_saved(tmp_path):
    _, lung = create_site(tmp_path, BOTH_STUDIES + BUDGET)
    (ledger := BudgetLedger(tmp_path)).create_file()
    ledger.charge_step(MECHANISM)
    (lung / STATE_DIRECTORY_NAME).mkdir(parents=True)
    path = lung / STATE_DIRECTORY_NAME / "private.safetensors"
    save_file({"weight": np.zeros(1)}, path, ledger.build_metadata())
    (tmp_path / "budget.json").unlink()

    ledger.create_file()

    assert count_steps(ledger.read_file().charges).total() == 1


def test_concurrent_data_checks_do_not_reveal_the_one_patient_between_them(tmp_path):
    directories = create_site(tmp_path)
    ages = np.random.default_rng(0).uniform(20, 90, 500)
    reports = [
        statistics.prepare_report(directory, {"xray": 500}, {"age": values}, None)
        for directory, values in zip(directories, (ages, np.append(ages, 1e4)), strict=True)
    ]

    first, second = map(statistics._record_release, directories, reports)

    assert reports[0].report.features != reports[1].report.features
    assert first == second
