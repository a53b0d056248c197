import pytest

from blockfed.errors import ConfigurationError
from blockfed.storage.files import create_directory
from tests.support import run_blockfed

URL = "s3://bucket/key"


@pytest.mark.parametrize(
    "arguments",
    [
        ["backup", URL],
        ["version", "export", "--adapter", "gs://bucket/adapter"],
        ["init", "federation.toml", URL],
        ["status", "--directory", URL],
        ["site", "join", "site.token", "file:///site"],
    ],
    ids=lambda arguments: arguments[0],
)
def test_command_refuses_a_url_and_writes_nothing(tmp_path, arguments):
    (directory := tmp_path / "s3:").mkdir()  # as an earlier release has left it

    result = run_blockfed(*arguments, cwd=tmp_path)

    assert result.returncode == 2
    assert "only local paths are supported" in result.stderr
    assert list(tmp_path.rglob("*")) == [directory]


def test_directory_is_not_created_from_a_url(tmp_path):
    with pytest.raises(ConfigurationError, match="'s3:' is taken for a URL"):
        create_directory(tmp_path / URL)

    assert not list(tmp_path.iterdir())
    assert create_directory(tmp_path / "backup-12:00").is_dir()
