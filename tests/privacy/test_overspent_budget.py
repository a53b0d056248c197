"""A loop ends if its ledger is above the budget, although it has saved steps."""

from blockfed.site.privacy.budget import BudgetLedger
from blockfed.torch import join_federation
from tests.privacy.dp_support import EPSILON, create_model, create_trainer, require_privacy
from tests.privacy.test_dp_cluster import CONFIG, create_cluster


def test_saved_steps_above_the_budget_start_no_round(tmp_path):
    with create_cluster(tmp_path, CONFIG) as cluster:
        directory = require_privacy(cluster.enroll_site("site", modalities=["xray"]))
        trainer = create_trainer(model := create_model(), directory)
        for _ in join_federation(model, directory):
            trainer.take_step()
            break
        assert list(directory.rglob("progress.safetensors"))
        path, epsilon = directory / "policy.toml", BudgetLedger(directory).compute_spent_epsilon()
        path.write_text(
            path.read_text().replace(f"epsilon = {EPSILON}", f"epsilon = {epsilon / 2}")
        )

        assert next(join_federation(model, directory), None) is None
