"""Keeps each version's private blocks, and loads the versions whose evaluation is requested."""

import contextlib
import copy
import logging
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, SupportsFloat

from safetensors.torch import load_file
from torch import Tensor

from blockfed.client.background import run_in_background
from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError
from blockfed.model.evaluation import RequestedEvaluation
from blockfed.site.evaluation_requests import SKIP_MESSAGE, RequestQueue
from blockfed.site.privacy.policy import PolicyError
from blockfed.site.privacy.score_histograms import ScoredExamples
from blockfed.site.private_versions import get_private_path
from blockfed.storage.files import create_directory
from blockfed.torch.boundaries.storage import save_tensors
from blockfed.torch.loops.round_runner import RoundRunner
from blockfed.torch.loops.session import SiteSession, convert_metrics, log_save_errors
from blockfed.torch.module.evaluation_state import preserve_training_state
from blockfed.torch.optim.schedule_free import enter_averaged_values, list_switches
from blockfed.torch.optim.weight_copies import copy_tensors
from blockfed.torch.termination import termination

logger = logging.getLogger(__name__)


class RequestedVersion:
    """The argument of `on_evaluation_request`. The module holds version `base_version`."""

    def __init__(self, base_version: int) -> None:
        self.base_version = base_version
        self._reports: list[tuple[dict[str, float], Any]] | None = []
        self._scores: list[ScoredExamples] = []

    def report_evaluation(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        """Report `metrics` of that version, in the background once the callback has returned."""
        if self._reports is None:
            raise BlockfedError("call report_evaluation before on_evaluation_request returns")
        self._reports.append((convert_metrics(metrics), copy.copy(example_count)))

    def report_scores(self, name: str, scores: Any, labels: Any, *, subgroups: Any = None) -> None:
        """Like `Client.report_scores`, in the background once the callback has returned."""
        if self._reports is None:
            raise BlockfedError("call report_scores before on_evaluation_request returns")
        self._scores.append(ScoredExamples.parse_arguments(name, scores, labels, subgroups))


RequestCallback = Callable[[RequestedVersion], object]


class RequestRunner:
    """Every rank has one, and makes the same calls."""

    def __init__(self, runner: RoundRunner[Any], callback: RequestCallback | None) -> None:
        self._runner, self._callback = runner, callback
        self._queue: RequestQueue | None = None  # on the owner, like the next two
        self._request: tuple[RequestedEvaluation, Version, dict[str, Tensor]] | None = None
        self._current_values: dict[str, Tensor] = {}  # of the private blocks, while replaced

    @property
    def has_callback(self) -> bool:
        return self._callback is not None

    @termination.defer_exit()
    def answer_requests(self, load_base: Callable[[], None], is_last: bool = False) -> None:
        """Call it with each new base, which `load_base` loads whole on every rank."""
        runner, ranks = self._runner, self._runner.ranks
        self._keep_private_blocks()
        is_blocking = is_last or runner.is_finished or not self._queue  # or the first version
        while self._callback:
            with termination.defer_exit(not ranks.is_owner):
                ranks.wait_on_owner(partial(self._take_request, is_blocking))
            number = ranks.run_on_owner(lambda: self._request[1].number if self._request else None)
            if number is None:
                return
            try:
                with preserve_training_state(runner.model):
                    load_base()  # which records the trained values, to detect a return to them
                    runner.load_values(self._load_request)
                    with termination.defer_exit(False):
                        self._callback(version := RequestedVersion(number))
                runner.load_values(partial(self._finish_request, version))
            except BaseException:  # the other ranks may be anywhere
                if ranks.is_owner:
                    self._write_private_blocks(self._current_values)
                raise
            if ranks.is_owner:  # only now does the boundary have the current private blocks again
                runner.progress.session.has_left_boundary = False
            load_base()

    def _keep_private_blocks(self) -> None:
        """They are kept as an evaluation sees them: a schedule-free optimizer's averages."""
        runner, ranks = self._runner, self._runner.ranks
        if not (names := ranks.run_on_owner(self._list_unkept_names)):
            return
        paths = runner.boundary.private_paths
        parameters: list[Tensor] = [x for k, x in runner.model.named_parameters() if k in paths]
        ids = set(map(id, parameters))
        with contextlib.ExitStack() as stack:
            if any(switch.get_parameter_mode(ids) for switch in list_switches(ids)):
                stack.callback(ranks.gather_named_tensors, names)
                stack.enter_context(enter_averaged_values(runner.model, parameters))
                ranks.gather_named_tensors(names)
            if ranks.is_owner:
                self._save_private_blocks()

    # The remaining methods run on the rank that owns the client.

    def _get_private_path(self) -> Path:
        progress = self._runner.progress
        return get_private_path(progress.session.client.directory, progress.base.id)

    def _list_unkept_names(self) -> list[str] | None:
        names = list(self._runner.progress.session.binding.private_tensors)
        return names if names and not self._get_private_path().exists() else None

    def _save_private_blocks(self) -> None:
        session: SiteSession = self._runner.progress.session
        with log_save_errors("the private blocks of this version were not kept"):
            create_directory((path := self._get_private_path()).parent)
            save_tensors(path, session.binding.private_tensors)
        run_in_background(session.client.prune_private_versions)

    def _take_request(self, is_blocking: bool) -> None:
        session: SiteSession = self._runner.progress.session
        if session.privacy:
            raise PolicyError("an evaluation has no noise; omit on_evaluation_request")
        binding, self._queue = (
            session.binding,
            self._queue or RequestQueue(session.client, session.timeout),
        )
        while item := self._queue.take_request(
            self._runner.progress.info.status,
            is_blocking=is_blocking,
            site_blocks_only=binding.has_site_blocks_only,
            has_private_blocks=bool(binding.private_tensors),
        ):
            path = get_private_path(session.client.directory, item[1].id)
            private_values = load_file(path) if path.exists() else {}
            values: dict[str, Any] = {**item[1].tensors, **private_values}
            tensors = binding.shared_tensors | binding.private_tensors
            if all(name in values and values[name].shape == x.shape for name, x in tensors.items()):
                self._request = *item, private_values
                self._current_values = {  # before a schedule-free optimizer changes its mode
                    k: x.detach().to("cpu", copy=True) for k, x in binding.private_tensors.items()
                }
                return
            logger.warning(SKIP_MESSAGE, item[1].number, "it lacks tensors of the module")

    def _load_request(self) -> None:
        assert self._request is not None
        session: SiteSession = self._runner.progress.session
        session.has_left_boundary = True  # no exit may save the version's older private blocks
        session.binding.load_version(self._request[1].tensors)
        self._write_private_blocks(self._request[2])

    def _finish_request(self, answer: RequestedVersion) -> None:
        assert self._request is not None
        assert self._queue is not None
        session, reports = self._runner.progress.session, answer._reports or ()
        request, version = self._request[0], replace(self._request[1], tensors={})
        self._write_private_blocks(self._current_values)
        self._request, self._current_values, answer._reports = None, {}, None

        def send_reports() -> None:
            for metrics, example_count in reports:
                session.report_evaluation(version, metrics, example_count, None)
            for examples in answer._scores:
                session.report_scores(version, examples, None)

        self._queue.start_answer(request, send_reports)

    def _write_private_blocks(self, values: dict[str, Tensor]) -> None:
        binding = self._runner.progress.session.binding
        copy_tensors(values, binding.private_tensors, binding.model)
