import sys

import pytest

from blockfed.cli.demo import run_demo
from blockfed.errors import BlockfedError


def test_run_demo_without_the_extra_names_it(monkeypatch, tmp_path):
    monkeypatch.setitem(sys.modules, "matplotlib", None)

    with pytest.raises(BlockfedError, match=r"missing: matplotlib.*\[demo\]"):
        run_demo(output_directory=tmp_path / "report")

    assert not (tmp_path / "report").exists()
