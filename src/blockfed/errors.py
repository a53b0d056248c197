"""The base classes of every error that blockfed raises on purpose."""


class BlockfedError(Exception):
    """An expected failure. The message names the cause and is fit to show to a user."""


class ConfigurationError(BlockfedError):
    """A configuration, model file or directory cannot be used."""
