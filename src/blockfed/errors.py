"""The base classes of every error that blockfed raises on purpose."""

from collections.abc import Iterable
from importlib.util import find_spec

EXPECTED_ERROR_STATUS = 2  # the command's exit status after an error that it has explained


class BlockfedError(Exception):
    """An expected failure. The message names the cause and is fit to show to a user."""


class ConfigurationError(BlockfedError):
    """A configuration, model file or directory cannot be used."""


class MissingExtraError(BlockfedError, ImportError):
    """Modules of the optional dependencies `extra` are not installed."""

    def __init__(self, extra: str, module_names: list[str]) -> None:
        super().__init__(extra, module_names)
        self.extra, self.module_names = extra, module_names

    def __str__(self) -> str:
        return (
            f"the `{self.extra}` extra is not installed (missing: {', '.join(self.module_names)}); "
            f"run `pip install '.[{self.extra}]'` in the source directory, or "
            f"`pip install './blockfed-VERSION.whl[{self.extra}]'`"
        )


def require_extra(extra: str, module_names: Iterable[str]) -> None:
    """Raise `MissingExtraError` unless each module is installed. It imports none of them."""
    if missing_names := [name for name in module_names if find_spec(name) is None]:
        raise MissingExtraError(extra, missing_names)
