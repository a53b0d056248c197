from types import SimpleNamespace

import pytest

from blockfed.simulation.report import compute_deadline_figures


def test_deadline_figures_count_a_continuous_sites_pause_and_a_blocking_sites_exchange():
    sites = [
        SimpleNamespace(is_continuous=is_continuous, pause_seconds=pause_seconds)
        for is_continuous, pause_seconds in [(True, 1), (True, 2), (False, 1)]
    ]
    results = [
        SimpleNamespace(
            site_index=index,
            training_started_at=10,
            submitted_at=submitted_at,
            sent_at=submitted_at + 3,
            fetch=SimpleNamespace(finished_at=110),
        )
        for index, submitted_at in enumerate([95, 90, 70])
    ]

    assert compute_deadline_figures(sites, results, deadline_at=100) == pytest.approx(
        {
            "upload_lead_seconds": 10,
            "deadline_margin_seconds": 2,
            "median_duty_cycle": 0.98,
            "min_duty_cycle": 0.6,
            "exchange_fraction": 0.2,
        }
    )
