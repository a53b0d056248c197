"""Logs MLflow metrics, with the version number as the step and a child run for each site."""

import contextlib
import os
import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from blockfed.errors import BlockfedError, require_extra
from blockfed.model.record import compute_digest
from blockfed.server.monitoring.series import Point

MAX_KEY_LENGTH = 250


def escape_tag(tag: str) -> str:
    """Return a valid key. MLflow refuses most characters, and what resembles a relative path."""
    pattern = r"[^A-Za-z0-9_./ -]|(?<=/)[./]|/\Z|_(?=x[0-9a-f]+[^A-Za-z0-9])"
    key = re.sub(pattern, lambda match: f"_x{ord(match[0]):x}_", tag)
    if len(key) > MAX_KEY_LENGTH:
        return key[: MAX_KEY_LENGTH - 16] + compute_digest(tag.encode())[:16]
    return key


@contextlib.contextmanager
def open_mlflow_run(
    tracking_uri: str, experiment_name: str, run_name: str
) -> Iterator[Callable[[Iterable[Point]], None]]:
    """Yield a function that logs points. The runs end with the block."""
    require_extra("mlflow", ["mlflow"])
    os.environ.setdefault("MLFLOW_DISABLE_TELEMETRY", "true")  # it would contact MLflow's makers
    from mlflow import MlflowClient, MlflowException
    from mlflow.entities import Metric

    keys: dict[str, str] = {}  # by tag

    def select_key(tag: str) -> str:
        """A file store uses a key as a path, so no key may be the directory of another."""
        if tag not in keys:
            key = escape_tag(tag)
            if any(key.startswith(f"{k}/") or k.startswith(f"{key}/") for k in keys.values()):
                section, _, name = key.partition("/")
                key = f"{section}/{name.replace('/', '_x2f_')}"[: MAX_KEY_LENGTH - 17]
                key += f"-{compute_digest(tag.encode())[:16]}"
            keys[tag] = key
        return keys[tag]

    def write_points(points: Iterable[Point]) -> None:
        # Not the version's time: of two values at one step, MLflow takes the later one.
        metrics, timestamp = defaultdict(list), time.time_ns() // 1_000_000
        for site, tag, number, value, _ in points:
            metrics[site].append(Metric(select_key(tag), float(value), timestamp, number))
        for site, batch in metrics.items():
            if site not in run_ids:
                tags = {"mlflow.parentRunId": run_ids[""]}
                run_ids[site] = client.create_run(experiment_id, None, tags, site).info.run_id
            client.log_batch(run_ids[site], batch)

    try:
        client = MlflowClient(tracking_uri)
        experiment = client.get_experiment_by_name(experiment_name)
        experiment_id = (
            experiment.experiment_id if experiment else client.create_experiment(experiment_name)
        )
        run_ids, status = (
            {"": client.create_run(experiment_id, run_name=run_name).info.run_id},
            "FAILED",
        )
        try:
            yield write_points
            status = "FINISHED"
        finally:
            for run_id in run_ids.values():
                client.set_terminated(run_id, status)
    except MlflowException as error:
        raise BlockfedError(f"MLflow: {error.message}") from None
