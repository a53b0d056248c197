"""Copies the values that only etcd has beside the versions, for a restore from this disk.

Actions and evaluations enter a ledger with the next commit, which a finished study never has.
"""

import asyncio
import contextlib
import json
import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NoReturn

from blockfed.concurrency import run_until_first
from blockfed.errors import ConfigurationError
from blockfed.model.record import Digest, Record, compute_digest
from blockfed.protocol.budget import Charges
from blockfed.protocol.statistics import SiteStatistics
from blockfed.server.coordinator.records import (
    ACTION_PREFIX,
    BUDGET_PREFIX,
    CODE_PREFIX,
    EVALUATION_PREFIX,
    STATISTICS_PREFIX,
)
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError
from blockfed.storage.records import read_record, write_record

COPIED_PREFIXES = (ACTION_PREFIX, BUDGET_PREFIX, CODE_PREFIX, EVALUATION_PREFIX, STATISTICS_PREFIX)
SUPERSEDED_PREFIX = "superseded/"  # + digest: a lost action, which only the actions' copy has
MIN_INTERVAL_SECONDS = 0.5
MAX_BYTES_PER_SECOND = 256 << 10  # of each prefix, so that large evaluations delay no action
RETRY_SECONDS = 5

logger = logging.getLogger(__name__)


class _PrefixCopy(Record):
    values: dict[str, str]  # by key
    digest: Digest  # of `values`


def read_prefix_copy(data_directory: Path, prefix: str) -> dict[str, str] | None:
    """Return None if the file is corrupt, or missing as up to release 0.4.0."""
    try:
        copy = read_record(_get_path(data_directory, prefix), _PrefixCopy)
    except ConfigurationError:
        return None
    return copy.values if copy == _build_copy(copy.values) else None


async def maintain_etcd_copies(
    data_directory: Path,
    store: MetadataStore,
    get_latest_number: Callable[[], int | None],
    read_action_count: Callable[[], int | None],
) -> NoReturn:
    """`get_latest_number` returns None while etcd is known to be empty or outdated.

    `read_action_count` blocks, and returns None while this disk lacks the latest ledger.
    """
    maintain_copy = partial(
        _maintain_copy, data_directory, store, get_latest_number, read_action_count
    )
    await run_until_first(*map(maintain_copy, COPIED_PREFIXES))


async def _maintain_copy(
    data_directory: Path,
    store: MetadataStore,
    get_latest_number: Callable[[], int | None],
    read_action_count: Callable[[], int | None],
    prefix: str,
) -> NoReturn:
    path = _get_path(data_directory, prefix)
    copied_values = await asyncio.to_thread(read_prefix_copy, data_directory, prefix)
    stored_values = (
        None if copied_values is None else {k: v.encode() for k, v in copied_values.items()}
    )
    while True:
        seconds = MIN_INTERVAL_SECONDS
        try:
            if get_latest_number() is not None:
                values = await store.get_prefix(prefix)
                seconds = max(seconds, sum(map(len, values.values())) / MAX_BYTES_PER_SECOND)
                if values != stored_values and (number := get_latest_number()) is not None:
                    old_values, count = stored_values or {}, None
                    if any(_is_past_action(key, number) for key in old_values.keys() - values):
                        count = await asyncio.to_thread(read_action_count)
                    values = values | _select_lost_values(old_values, values, number, count)
                    if values != stored_values:
                        await asyncio.to_thread(_write_copy, path, values)
                        stored_values = values
        except StoreUnavailableError:
            pass
        except OSError as error:
            logger.warning("cannot write %s: %s", path, error)
            with contextlib.suppress(OSError):  # a restore would take the old copy for complete
                await asyncio.to_thread(path.unlink)
            stored_values = None
            seconds = max(seconds, RETRY_SECONDS)
        await asyncio.sleep(seconds)


def _select_lost_values(
    stored_values: dict[str, bytes],
    values: dict[str, bytes],
    latest_number: int,
    action_count: int | None,
) -> dict[str, bytes]:
    """Return what must outlast etcd's `values`, which may come from an old snapshot of etcd.

    Only a commit deletes a key: those of the round before `latest_number`. A new action supersedes
    the lost ones, because it reuses their sequence numbers and a restore would repeat them last.
    So does a version that follows their round and whose `action_count` does not include them.
    """
    new_sequences = [
        _get_sequence(key)
        for key, value in values.items()
        if key.startswith(ACTION_PREFIX) and value != stored_values.get(key)
    ]
    lost_values = {}
    for key, old in stored_values.items():
        if (new := values.get(key)) == old or key.startswith(CODE_PREFIX):  # only retention deletes
            continue
        if new is None and _is_past_action(key, latest_number):
            if action_count is None:
                lost_values[key] = old
            elif action_count <= _get_sequence(key):
                logger.warning("etcd lost %s, and has a newer version: %s", key, old.decode())
                lost_values[f"{SUPERSEDED_PREFIX}{compute_digest(old)}"] = old
        elif key.startswith((ACTION_PREFIX, EVALUATION_PREFIX)):
            if int(key.split("/")[1]) < latest_number:
                continue
            if new_sequences and min(new_sequences) <= _get_sequence(key):
                logger.warning("etcd lost %s, and has a newer action: %s", key, old.decode())
                lost_values[f"{SUPERSEDED_PREFIX}{compute_digest(old)}"] = old
            elif new is None:
                lost_values[key] = old
        elif new is None:
            lost_values[key] = old
        elif key.startswith(BUDGET_PREFIX):
            merged = Charges.decode(old).merge_charges(charges := Charges.decode(new))
            if merged != charges:
                lost_values[key] = merged.encode()
        elif SiteStatistics.decode(old).reported_at > SiteStatistics.decode(new).reported_at:
            lost_values[key] = old
    return lost_values


def _is_past_action(key: str, latest_number: int) -> bool:
    return key.startswith(ACTION_PREFIX) and int(key.split("/")[1]) < latest_number


def _get_sequence(action_key: str) -> int:
    return int(action_key.rpartition("/")[2])


def _write_copy(path: Path, values: dict[str, bytes]) -> None:
    write_record(path, _build_copy({key: value.decode() for key, value in values.items()}))


def _build_copy(values: dict[str, str]) -> _PrefixCopy:
    return _PrefixCopy(values=values, digest=compute_digest(json.dumps(values).encode()))


def _get_path(data_directory: Path, prefix: str) -> Path:
    return data_directory / f"{prefix.removesuffix('/')}.json"
