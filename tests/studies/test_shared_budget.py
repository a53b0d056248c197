"""The studies of one site directory spend one differential-privacy budget."""

from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.egress_log import read_log
from blockfed.torch import join_federation
from tests.privacy.dp_support import (
    EPSILON,
    count_charged_steps,
    create_model,
    create_trainer,
    require_privacy,
)
from tests.privacy.test_dp_cluster import CONFIG, create_cluster

TIMEOUT = 90


def test_two_studies_are_charged_to_one_ledger_and_one_copy_in_the_cluster(tmp_path):
    def train_round(study):
        trainer = create_trainer(model := create_model(), directory)
        for training_round in join_federation(model, directory, study=study, timeout=TIMEOUT):
            trainer.take_step()
            training_round.submit(trainer.example_counts)
            break

    with create_cluster(tmp_path, CONFIG) as cluster:
        inputs = tmp_path / "federation.toml", tmp_path / "model.safetensors"
        lung, directory = cluster.create_study("lung", *inputs), cluster.enroll_site("a", ["xray"])
        lung.enroll_sites({"a": ["xray"]}, directory.parent)
        (directory / "policy.toml").write_text('allowed_studies = ["default", "lung"]\n')
        ledger_path = require_privacy(directory) / "budget.json"
        empty_ledger = ledger_path.read_bytes()

        train_round("lung")
        ledger_path.write_bytes(empty_ledger)  # as a restore of the site's backup leaves it
        train_round("default")

        for operator in (lung, cluster.operator):
            assert len(operator.get_record(operator.close_round(TIMEOUT)).ledger.updates) == 1
    first, second = (line.record for line in read_log(directory))
    assert (first.study, second.study) == ("lung", None)
    assert count_charged_steps(directory) == 2
    assert (
        first.epsilon < second.epsilon == BudgetLedger(directory).compute_spent_epsilon() < EPSILON
    )
