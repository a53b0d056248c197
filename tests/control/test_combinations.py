"""Steering, the checks of data quality, a frozen base and regions, through every event."""

import pytest

from blockfed import RequestError, UpdateRefusedError, report_statistics
from tests.compatibility.previous_release import write_previous_release
from tests.control.study_model import TIMEOUT, Study
from tests.support import wait_until


@pytest.mark.parametrize(
    ("upload", "download", "regions", "has_old_site"),
    [
        pytest.param("ternary", "ternary", (), False, id="ternary"),
        pytest.param("masked", "ternary", (), False, id="masked"),
        pytest.param("masked", "int8", ("eu", "us"), True, id="masked-regions-old-site"),
        pytest.param(["ternary", "int8"], "ternary", (), True, id="old-site"),
        pytest.param("ternary", "ternary", ("eu", "us"), False, id="ternary-regions"),
    ],
)
def test_every_version_matches_the_manual(tmp_path, upload, download, regions, has_old_site):
    old_source = write_previous_release(tmp_path) if has_old_site else None
    with Study(tmp_path, upload, download, regions=regions, old_source=old_source) as study:
        if regions or has_old_site:
            study.use_named_operator()
        report_statistics(study.cluster.directory / "sites" / "b", {"trunk": 100}, timeout=TIMEOUT)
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
        assert study.operator.get_statistics(TIMEOUT).reports.keys() == {"b"}
        assert study.is_masked or "late" in study.operator.get_agreement(TIMEOUT)
        study.fetch_stale_base()
        with pytest.raises(UpdateRefusedError, match="site_quarantined"):
            study.submit_stale_update()
        if has_old_site:
            assert study.is_masked or "a" in study.operator.get_agreement(TIMEOUT)
            study.operator.quarantine_site("a", timeout=TIMEOUT)
            assert "site_quarantined" in study.run_old_site(["trunk"]).stderr
