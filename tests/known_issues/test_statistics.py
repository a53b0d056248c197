"""What the difference of two features reveals. See docs/known-issues.md."""

import numpy as np
import pytest

from blockfed.site.statistics import prepare_report


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_category_that_is_computed_from_a_number_reveals_no_small_cell(tmp_path):
    features = {"age": (ages := np.arange(10, 110)), "is_over_60": ages > 60}

    report = prepare_report(tmp_path, {"xray": 100}, features, {"age": [60]}).report

    cells = {label: n for x in report.features.values() for label, n in x.cells.items()}
    assert cells.get("60..", 0) - cells.get("True", 0) != 1
