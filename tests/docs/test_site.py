"""The site that `make docs` builds. Any warning, such as for a broken link, fails the build."""

import subprocess
import sys
from pathlib import Path

import blockfed
import blockfed.testing
import blockfed.torch

REPOSITORY = Path(__file__).parents[2]


def build_site(source_directory, output_directory):
    options = ["--quiet", "--fail-on-warning", "--conf-dir", REPOSITORY / "docs"]
    command = [sys.executable, "-m", "sphinx", *options, source_directory, output_directory]
    return subprocess.run(command, capture_output=True, text=True)


def test_site_builds_with_every_public_name_and_a_search_index(tmp_path):
    result = build_site(REPOSITORY, tmp_path)

    assert result.returncode == 0, result.stderr
    reference = (tmp_path / "docs/api.html").read_text()
    for module in (blockfed, blockfed.torch, blockfed.testing):
        for name in module.__all__:
            assert f'id="{module.__name__}.{name}"' in reference
    assert 'href="docs/tutorial.html"' in (tmp_path / "index.html").read_text()
    assert 'href="transport.html"' in (tmp_path / "journal/README.html").read_text()
    assert '"docs/tutorial"' in (tmp_path / "searchindex.js").read_text()


def test_broken_links_and_unlisted_pages_fail_the_build(tmp_path):
    (tmp_path / "README.md").write_text("# Title\n\n[a](src/absent.py) [b](unlisted.md#no-anchor)")
    (tmp_path / "unlisted.md").write_text("# Title\n")

    result = build_site(tmp_path, tmp_path / "build")

    assert result.returncode != 0
    for expected_text in ["src/absent.py", "no-anchor", "isn't included in any toctree"]:
        assert expected_text in result.stderr
