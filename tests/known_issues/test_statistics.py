"""What the difference of two features reveals. See docs/known-issues.md."""

import numpy as np
import pytest

from blockfed.site.privacy.summary_history import HISTORY_FILE_NAME
from blockfed.site.statistics import prepare_report
from blockfed.storage.records import write_record


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_computed_feature_in_a_later_report_reveals_no_small_cell(tmp_path):
    first = prepare_report(
        tmp_path, {"xray": 100}, {"age": (ages := np.arange(10, 110))}, {"age": [60]}
    )
    write_record(tmp_path / HISTORY_FILE_NAME, first.history)

    second = prepare_report(tmp_path, {"xray": 100}, {"is_over_60": ages > 60}, None)

    summaries = first.report.features | second.report.features
    cells = {label: n for x in summaries.values() for label, n in x.cells.items()}
    assert cells.get("60..", 0) - cells.get("True", 0) != 1
