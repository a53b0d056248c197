"""Hyperparameters, the finish, a requested evaluation and a frozen base, through every event."""

import pytest

from tests.control.study_model import Study


@pytest.mark.parametrize("upload_encoding", ["ternary", "masked"])
def test_every_version_matches_the_manual(tmp_path, upload_encoding):
    with Study(tmp_path, upload_encoding, "ternary") as study:
        study.fetch_stale_base()
        study.submit_updates()
        study.close_round()
        study.evaluate_version(1)

        study.submit_updates(rare_site_count=2)
        study.submit_stale_update()
        if not study.is_masked:
            study.extend_model()
        study.set_hyperparameter()
        study.void_round()
        study.restart_leader()
        study.finish_study()

        study.roll_back(1)
        study.set_hyperparameter()
        study.restore_backup()
        study.submit_updates()
        study.resume_study()
        study.submit_updates()
        study.close_round()

        assert study.versions[study.number][1]["rare"] == 2
