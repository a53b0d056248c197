"""Commands that finish and resume the study."""

from blockfed.cli.options import (
    COMMIT_TIMEOUT_SECONDS,
    DEFAULT_DIRECTORY,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import print_result
from blockfed.operator.operator import Operator


def finish_study(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = COMMIT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Commit the accepted updates as the final version. Sites evaluate it, and their loops end."""
    with Operator(directory) as operator:
        number = operator.finish_study(timeout)
    print_result({"version_number": number}, f"The study finished with version {number}.", as_json)


def resume_study(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = COMMIT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Accept updates again. Sites without `site run` must start their jobs again."""
    with Operator(directory) as operator:
        number = operator.resume_study(timeout)
    print_result({"version_number": number}, f"Sites can train from version {number}.", as_json)
