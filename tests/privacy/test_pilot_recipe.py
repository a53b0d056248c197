"""The recipe of docs/data-quality.md for a consortium below the example threshold."""

from blockfed import report_statistics
from blockfed.site.privacy.mask_setup import set_policy_value
from blockfed.torch import join_federation
from tests.privacy.dp_support import EXAMPLE_COUNTS, create_model, create_trainer, require_privacy
from tests.privacy.test_dp_cluster import CONFIG, create_cluster


def test_held_block_trains_with_noise_at_the_forecast_count(tmp_path):
    def run_round():
        for model, directory, trainer in sites:
            for training_round in join_federation(model, directory):
                trainer.take_step()
                report_statistics(directory, {"xray": 43})  # beside the loop's client
                training_round.submit(trainer.example_counts)
                break
        return cluster.operator.get_record(cluster.close_round()).ledger.blocks["encoder"]

    with create_cluster(tmp_path, f"{CONFIG}modalities.xray.has_tokens = true") as cluster:
        directories = [require_privacy(cluster.enroll_site(name, ["xray"])) for name in "abc"]
        sites = [(model := create_model(), d, create_trainer(model, d)) for d in directories]
        assert run_round().hold_reason == "too_few_examples"

        forecast = cluster.operator.get_statistics().blocks["encoder"]
        cluster.operator.change_settings({"min_examples.encoder": forecast.example_count})
        for directory in directories:
            set_policy_value(directory, "min_threshold_examples", forecast.example_count)

        assert forecast.example_count == 2 * EXAMPLE_COUNTS["xray"]
        assert run_round().step_norm > 0
