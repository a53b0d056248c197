"""Steering, the checks of data quality and a frozen base, through every event of a study."""

import pytest

from blockfed import RequestError, UpdateRefusedError, report_statistics
from tests.control.study_model import TIMEOUT, Study
from tests.support import wait_until


@pytest.mark.parametrize("upload_encoding", ["ternary", "masked"])
def test_every_version_matches_the_manual(tmp_path, upload_encoding):
    with Study(tmp_path, upload_encoding, "ternary") as study:
        report_statistics(study.cluster.directory / "sites" / "a", {"trunk": 100}, timeout=TIMEOUT)
        study.fetch_stale_base()
        study.submit_updates()
        study.close_round()
        study.evaluate_version(1)

        study.submit_updates(rare_site_count=2)
        study.submit_stale_update()
        study.operator.quarantine_site("late", timeout=TIMEOUT)
        if not study.is_masked:
            study.extend_model()
        study.set_hyperparameter()
        study.void_round()
        study.restart_leader()
        study.finish_study()
        if study.is_masked:
            with pytest.raises(RequestError, match="unavailable with secure aggregation"):
                study.operator.get_agreement(TIMEOUT)
        else:
            wait_until(lambda: "late" in study.operator.get_agreement(TIMEOUT))

        study.roll_back(1)
        study.set_hyperparameter()
        study.restore_backup()
        study.submit_updates()
        study.resume_study()
        study.submit_updates()
        study.close_round()

        assert study.versions[study.number][1]["rare"] == 2
        assert study.operator.get_statistics(TIMEOUT).reports.keys() == {"a"}
        assert study.is_masked or "late" in study.operator.get_agreement(TIMEOUT)
        study.fetch_stale_base()
        with pytest.raises(UpdateRefusedError, match="site_quarantined"):
            study.submit_stale_update()
