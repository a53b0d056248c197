import re

from tests.support import run_blockfed


def test_flag_has_no_value_in_the_help():
    assert re.search(r"--json +Print one JSON value", run_blockfed("status", "--help").stdout)


def test_command_summaries_are_not_truncated():
    commands = run_blockfed("--help").stdout.partition("Commands")[2]

    assert "Show the open round" in commands
    assert "..." not in commands
