"""The operator's client."""

import asyncio
import logging
import secrets
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

from pydantic import JsonValue, ValidationError

from blockfed.client.connection import CONNECTION_FILE_NAME
from blockfed.client.fetch import fetch_profile
from blockfed.client.progress import ProgressCallback
from blockfed.client.revocations import record_revocations
from blockfed.client.version_file import write_version_file
from blockfed.errors import ConfigurationError
from blockfed.model.adapters import ADAPTERS_KEY
from blockfed.model.best_versions import (
    Direction,
)
from blockfed.model.config import Settings
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS, ReportExclusion
from blockfed.model.hyperparameters import check_new_values
from blockfed.model.ledger import Action
from blockfed.model.record import describe_validation_error
from blockfed.model.schema import format_names
from blockfed.operator import audit, invitation, lineage, recovery, revocation, rotation
from blockfed.operator.adapters import ADAPTER_FILE_NAME, read_adapter_index, write_adapters
from blockfed.operator.code import CodeOperations
from blockfed.operator.evaluations import EvaluationTable
from blockfed.operator.extension import extend_model
from blockfed.operator.invitation import is_admitted
from blockfed.operator.model_card import ModelCard, build_model_card
from blockfed.operator.named_operators import add_operator, list_operators, revoke_operator
from blockfed.operator.registration import register_sites
from blockfed.operator.roster import RosterEntry, build_entry, convert_record
from blockfed.operator.statistics import DataCheck, build_data_check
from blockfed.operator.study_sites import add_enrolled_sites
from blockfed.protocol import membership, monitoring, operators
from blockfed.protocol.activity import GET_AGREEMENT, SiteAgreement
from blockfed.protocol.control import (
    CHANGE_SETTINGS,
    SET_PAUSED,
    SET_PINNED,
    SET_VERSION_NAME,
    SET_WEIGHT_CAPACITY,
    CapacityChange,
    NamingRequest,
    PauseRequest,
    PinRequest,
    SettingsChange,
)
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.evaluation import (
    GET_EVALUATION,
    GET_EVALUATION_OVERVIEW,
    REQUEST_EVALUATION,
    SET_EXCLUDED,
    EvaluationOrder,
    EvaluationOverview,
    ExclusionChange,
)
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.monitoring import RoundTiming
from blockfed.protocol.operators import (
    Progress,
    RollbackRequest,
    VersionNumber,
)
from blockfed.protocol.rpc import Call, Empty, Peer, Request, Role
from blockfed.protocol.statistics import GET_STATISTICS
from blockfed.protocol.studies.catalog import SET_STUDY_STATE, StudyChange
from blockfed.protocol.study import SET_FINISHED, FinishRequest
from blockfed.protocol.versioning import Feature, require_feature
from blockfed.security.authority import (
    AUTHORITY_DIRECTORY_NAME,
    CertificateAuthority,
    generate_credential_id,
)
from blockfed.security.self_renewals import report_renewals, store_renewal
from blockfed.storage.files import create_directory
from blockfed.storage.records import write_record

REPORT_TIMEOUT_SECONDS = 30
OVERVIEW_POLL_SECONDS = 0.1

logger = logging.getLogger(__name__)


class Operator(CodeOperations):
    """Operates the federation whose directory `blockfed init` wrote."""

    def check_health(self) -> dict[str, list[str]]:
        """Return each replica's faults, by name. It needs no quorum."""
        replicas = self.list_replicas(recovery.HEALTH_TIMEOUT_SECONDS)
        return {a.node: recovery.list_replica_faults(self, a) for a in replicas}

    def accept_loss(self, highest_number: int, timeout: float | None = None) -> int:
        """Like `blockfed version accept-loss`. Returns the number of the latest version."""
        return recovery.accept_loss(self, highest_number, timeout)

    def list_contributions(
        self, number: int, timeout: float | None = None
    ) -> list[audit.Contribution]:
        """Return each site's contribution to each block of version `number`."""
        return audit.list_contributions(self.get_record(number, timeout))

    def get_statistics(self, timeout: float | None = None) -> DataCheck:
        """Return the sites' statistics, pooled too, with outlying sites and the expected holds."""
        return build_data_check(self.call(GET_STATISTICS, Empty(), timeout))

    def get_agreement(self, timeout: float | None = None) -> dict[str, SiteAgreement]:
        """Return how each site's updates agree with the other contributors', the worst first."""
        return self.call(GET_AGREEMENT, Empty(), timeout).sites

    def list_actions(self, timeout: float | None = None) -> list[Action]:
        """Return the whole audit log, oldest first."""

        async def report_own_renewals() -> None:
            async with self._renewer.lock:
                await report_renewals(self._enrollment_leader, [self.directory])

        self.run_coroutine(report_own_renewals(), timeout)
        return audit.list_actions(self, timeout)

    def list_certificate_actions(self, timeout: float | None = None) -> list[Action]:
        """Return the enrollments, renewals, revocations and rotations in the audit log."""
        return [
            a
            for a in self.list_actions(timeout)
            if a.command.startswith(audit.CERTIFICATE_COMMANDS)
        ]

    def verify_history(self, timeout: float | None = None) -> audit.Verification:
        """Have every replica reread all records and retained chunks."""
        return audit.verify_history(self, timeout)

    def trace_influence(self, site_name: str, timeout: float | None = None) -> lineage.Influence:
        """Return which blocks of which versions depend on the updates of a site."""
        return lineage.trace_influence(self, site_name, timeout)

    def build_model_card(
        self,
        number: int | None = None,
        *,
        has_site_names: bool = True,
        timeout: float | None = None,
    ) -> ModelCard:
        """Describe a version, by default the latest. `render_markdown` gives the document."""
        return build_model_card(self, number, has_site_names, timeout)

    def name_version(
        self, number: int, name: str, *, move: bool = False, timeout: float | None = None
    ) -> None:
        """Retain a version while it has `name`. `move` takes `name` from another version."""
        request = NamingRequest.model_construct(name=name, number=number, may_move=move)
        self.call(SET_VERSION_NAME, request, timeout)

    def unname_version(self, name: str, timeout: float | None = None) -> None:
        """Remove `name`, which then no longer retains its version."""
        self.resolve_version_name(name, timeout)
        self.call(SET_VERSION_NAME, NamingRequest(name=name, number=None), timeout)

    def get_round_timing(
        self, number: int | None = None, timeout: float | None = None
    ) -> RoundTiming:
        """Return the phases and bytes of the round of version `number`, by default of the last."""
        self._require_feature(Feature.TRAFFIC_REPORTS, timeout)
        reply = self.call(monitoring.GET_TIMING, monitoring.TimingRequest(number=number), timeout)
        if reply.timing is None:
            raise RequestError(
                ErrorCode.NOT_FOUND,
                "no round has been measured yet"
                if number is None
                else f"version {number} has no timing; that of the last "
                f"{monitoring.RETAINED_ROUND_COUNT:,} rounds is kept, unless their leader was lost",
            )
        return reply.timing

    def get_usage(
        self, day_count: int = 30, timeout: float | None = None
    ) -> monitoring.UsageReport:
        """Return the servers' traffic by region, on the last `day_count` days in UTC."""
        self._require_feature(Feature.TRAFFIC_REPORTS, timeout)
        request = monitoring.UsageRequest(day_count=day_count)
        return self.call(monitoring.GET_DAILY_TRAFFIC, request, timeout)

    def compare_versions(
        self, recent_count: int = MAX_REPORT_DELAY_ROUNDS, timeout: float | None = None
    ) -> EvaluationTable:
        """Return the evaluations of the retained versions and of the `recent_count` latest."""
        status = self.get_status(timeout)
        end, retained = status.latest.number + 1, frozenset(status.retained_versions)
        overview = self.run_coroutine(self._fetch_complete_overview(), timeout)
        known = overview.summaries
        # A version may have been committed and evaluated since `status`.
        selected = [x for by_sign in (overview.selections or {}).values() for x in by_sign.values()]
        retained = retained.union(selection.number for selection in selected)
        numbers = sorted(retained.union(range(max(0, end - recent_count), end)))
        summaries = {
            n: known[n] if n in known else self.get_evaluation(n, timeout) for n in numbers
        }
        evaluated_numbers = [number for number in numbers if summaries[number]]
        discarded = lineage.find_discarded_versions(self, status, evaluated_numbers, timeout)
        stopping = status.settings.stopping
        return EvaluationTable(summaries, retained, discarded, stopping, overview.selections)

    def _require_feature(self, feature: Feature, timeout: float | None) -> None:
        """An older leader would only say that it lacks the endpoint."""
        require_feature(self.get_status(timeout).feature_level, feature)

    async def _fetch_complete_overview(self) -> EvaluationOverview:
        while True:
            overview = await self._leader.call(GET_EVALUATION_OVERVIEW, Empty())
            if overview.is_complete:
                return overview
            for number in overview.unread_numbers[:1]:  # its error names an unreadable ledger
                await self._leader.call(GET_EVALUATION, VersionNumber(number=number))
            await asyncio.sleep(OVERVIEW_POLL_SECONDS)

    def request_evaluation(self, number: int, timeout: float | None = None) -> None:
        """Ask every site to evaluate a retained version. `get_site_results` has the answers."""
        order = EvaluationOrder(number=number, request_id=secrets.token_hex(8))
        self.call(REQUEST_EVALUATION, order, timeout)

    def exclude_report(
        self,
        site_name: str,
        number: int,
        metric_name: str | None = None,
        *,
        first_number: int | None = None,
        undo: bool = False,
        timeout: float | None = None,
    ) -> None:
        """Omit a site's evaluation of version `number`, and of those from `first_number` on.

        It applies to every mean and choice of a version. Without `metric_name`, to every metric.
        """
        exclusion = ReportExclusion.model_construct(  # the leader validates it
            site=site_name,
            first_version=number if first_number is None else first_number,
            last_version=number,
            metric=metric_name,
        )
        self.call(SET_EXCLUDED, ExclusionChange(exclusion=exclusion, is_excluded=not undo), timeout)

    def find_best_version(
        self,
        metric_name: str,
        *,
        direction: Direction | None = None,
        timeout: float | None = None,
    ) -> int:
        """Return the current lineage's best retained version in a metric.

        A loss is refused unless it is `stopping.metric`.
        """
        return self.compare_versions(timeout=timeout).find_best_version(metric_name, direction)

    def pin_version(self, number: int, timeout: float | None = None) -> None:
        """Keep a retained version's tensors until `unpin_version`."""
        self.call(SET_PINNED, PinRequest(number=number, is_pinned=True), timeout)

    def unpin_version(self, number: int, timeout: float | None = None) -> None:
        """Let the retention rules apply to version `number` again."""
        self.call(SET_PINNED, PinRequest(number=number, is_pinned=False), timeout)

    def get_settings(self, timeout: float | None = None) -> Settings:
        """Return the settings that `change_settings` changes."""
        return self.get_status(timeout).settings

    def change_settings(
        self, values: Mapping[str, JsonValue], timeout: float | None = None
    ) -> Settings:
        """Like `blockfed config set`, with `values` by key. None restores a key's default."""
        check_new_values(values)
        change = SettingsChange.model_construct(values=dict(values))  # the leader validates it
        return self.call(CHANGE_SETTINGS, change, timeout)

    def pause_rounds(self, timeout: float | None = None) -> None:
        """Keep the round open past its deadline, until `close_round` or `resume_rounds`."""
        self.call(SET_PAUSED, PauseRequest(is_paused=True), timeout)

    def resume_rounds(self, timeout: float | None = None) -> None:
        """End a pause. An overdue round then closes."""
        self.call(SET_PAUSED, PauseRequest(is_paused=False), timeout)

    def finish_study(self, timeout: float | None = None) -> int:
        """Return the final version's number. After a timeout, the study still finishes."""
        return self.run_coroutine(self._set_finished(True), timeout)

    def resume_study(self, timeout: float | None = None) -> int:
        """Undo the finish, and return the number of the version from which sites can train."""
        return self.run_coroutine(self._set_finished(False), timeout)

    def archive_study(self, name: str, *, undo: bool = False, timeout: float | None = None) -> None:
        """Stop the processes of a further study, and refuse its sites. Its data stays."""
        study_id = self.get_study(name, timeout).study_id
        change = StudyChange(name=name, study_id=study_id, is_archived=not undo)
        self.run_coroutine(self._enrollment_leader.call(SET_STUDY_STATE, change), timeout)

    def set_weight_capacity(self, weight_capacity: float, timeout: float | None = None) -> None:
        """Change the scale of masked updates. It needs a pause, and no pending update."""
        change = CapacityChange.model_construct(weight_capacity=weight_capacity)
        self.call(SET_WEIGHT_CAPACITY, change, timeout)

    def close_round(self, timeout: float | None = None) -> int:
        """Close the open round now, and return its version's number once it is committed."""

        async def request_close() -> int:
            await self._repeat_revocations()
            latest = await self._leader.call(operators.GET_LATEST, Empty())
            return await self._poll_progress(
                operators.CLOSE_ROUND, VersionNumber(number=latest.number + 1)
            )

        return self.run_coroutine(request_close(), timeout)

    def roll_back(self, number: int, timeout: float | None = None) -> int:
        """Commit the content of version `number` again, and return its new number."""

        async def request_rollback() -> int:
            latest = await self._leader.call(operators.GET_LATEST, Empty())
            request = RollbackRequest(number=number, after=latest.number)
            return await self._poll_progress(operators.ROLL_BACK, request)

        return self.run_coroutine(request_rollback(), timeout)

    def extend_model(
        self, config_path: str | Path, model_path: str | Path, timeout: float | None = None
    ) -> int:
        """Append the configuration's new blocks, and return the number of the version that does."""
        coroutine = extend_model(self._leader, self.directory, Path(config_path), Path(model_path))
        return self.run_coroutine(coroutine, timeout)

    def export_version(
        self,
        path: str | Path,
        number: int | None = None,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> int:
        """Write a retained version, by default the latest, as safetensors. Returns its number."""
        path = Path(path)
        profile = self.run_coroutine(fetch_profile(self._leader), timeout)
        schema = profile.layout.schema
        if path.name == ADAPTER_FILE_NAME and ADAPTERS_KEY in schema.file_metadata:
            raise ConfigurationError(
                f"PEFT would ignore the tensor names of a whole version in {path}; "
                "use --adapter DIRECTORY or Operator.export_adapter"
            )
        version, layout = self._download_version(profile, path.parent, number, timeout, on_progress)
        write_version_file(path, layout.schema, version)
        self._log_untrained_blocks(version.number, timeout)
        return version.number

    def export_adapter(
        self,
        output_directory: str | Path,
        number: int | None = None,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> int:
        """Like `export_version`, but write a directory for `PeftModel.from_pretrained`."""
        profile = self.run_coroutine(fetch_profile(self._leader), timeout)
        read_adapter_index(profile.layout)  # raises before the download
        directory = create_directory(Path(output_directory))
        version, layout = self._download_version(profile, directory, number, timeout, on_progress)
        write_adapters(directory, read_adapter_index(layout), layout.schema, version)
        self._log_untrained_blocks(version.number, timeout)
        return version.number

    def list_untrained_blocks(self, number: int, timeout: float | None = None) -> list[str]:
        """Return the blocks whose parameters still have their initial values in a version."""
        record = self.get_record(number, timeout)
        return lineage.list_untrained_blocks(self, self.fetch_layout(timeout), record, timeout)

    def _log_untrained_blocks(self, number: int, timeout: float | None) -> None:
        if names := self.list_untrained_blocks(number, timeout):
            logger.warning(
                "in version %d, the parameters of %s still have their initial values; "
                "`blockfed status` says why a block is held",
                number,
                format_names(names),
            )

    def invite_sites(
        self, entries: Sequence[RosterEntry], valid_days: float = 14, timeout: float | None = None
    ) -> dict[str, str]:
        """Return a single-use token for each entry, by name. It replaces an unused token."""
        invitation.check_valid_days(valid_days)
        return dict(invitation.invite_sites(self, entries, timedelta(valid_days), timeout))

    def update_site(
        self,
        name: str,
        *,
        modalities: Sequence[str] | None = None,
        weight_multiplier: float | None = None,
        is_read_only: bool | None = None,
        timeout: float | None = None,
    ) -> SiteRecord:
        """Replace the values that are not None, from the site's next update on."""
        multiplier = 1 if weight_multiplier is None else weight_multiplier
        entry = build_entry(name, modalities or (), multiplier)
        change = membership.SiteChange(
            name=name,
            modalities=None if modalities is None else entry.modalities,
            weight_multiplier=weight_multiplier,
            is_read_only=is_read_only,
        )
        return self.call(membership.UPDATE_SITE, change, timeout)

    def quarantine_site(
        self, name: str, *, undo: bool = False, timeout: float | None = None
    ) -> SiteRecord:
        """Refuse the site's updates that are not accepted yet, or with `undo` end that."""
        change = membership.SiteChange(name=build_entry(name, (), 1).name, is_quarantined=not undo)
        return self.call(membership.UPDATE_SITE, change, timeout)

    def revoke_site(self, name: str, timeout: float | None = None) -> membership.RevocationResult:
        """Refuse a site's key or token on every node, and drop its update from the open round."""
        return self.revoke_sites([name], timeout)

    def revoke_sites(
        self, names: Iterable[str], timeout: float | None = None
    ) -> membership.RevocationResult:
        """Like `revoke_site` for each of `names`. If one is unknown, no site is revoked."""
        with self.open_default_study() as session:
            return revocation.revoke_sites(session, names, timeout)

    def revoke_credentials(
        self, node_name: str, credential_ids: Sequence[str], timeout: float | None = None
    ) -> None:
        """Refuse the certificates of a node or a monitor that have one of `credential_ids`."""
        for credential_id in credential_ids:
            request = membership.Revocation(name=node_name, credential_id=credential_id)
            with self.open_default_study() as session:
                session.call(membership.REVOKE_CREDENTIAL, request, timeout)
        record_revocations(self.directory, credential_ids)

    def add_operator(
        self,
        name: str,
        output_directory: str | Path,
        *,
        role: str = "viewer",
        studies: Sequence[str] = (),
        timeout: float | None = None,
    ) -> operators.OperatorRecord:
        """Write a directory for one person, whose `role` is "viewer" or "operator".

        With `studies`, the certificate is valid only in the studies of those names.
        """
        return add_operator(self, name, Path(output_directory), role, studies, timeout)

    def list_operators(self, timeout: float | None = None) -> list[operators.OperatorRecord]:
        """Return the named operators and viewers that are not revoked."""
        return list_operators(self, timeout)

    def revoke_operator(self, name: str, timeout: float | None = None) -> None:
        """Refuse every certificate of the operator or viewer `name`."""
        with self.open_default_study() as session:
            revoke_operator(session, name, timeout)

    def rotate_authority(self, timeout: float | None = None) -> int:
        """Sign with a new key from now on, and return its generation. The old one stays trusted."""
        return rotation.rotate_authority(self, timeout)

    def get_authority_status(self, timeout: float | None = None) -> rotation.AuthorityStatus:
        """Report the progress of a rotation of the certificate authority."""
        return rotation.get_authority_status(self, timeout)

    def retire_authority(self, timeout: float | None = None) -> None:
        """Stop trusting the previous authority. Raises while a site or a node still needs it."""
        rotation.retire_authority(self, timeout)

    def announce_replicas(self, timeout: float | None = None) -> list[str]:
        """Announce the addresses in `connection.json`. Returns the sites that still lack them."""
        return rotation.announce_replicas(self, timeout)

    def enroll_sites(
        self,
        sites: Mapping[str, Sequence[str]],
        output_directory: Path,
        *,
        weight_multiplier: float = 1,
        timeout: float | None = None,
    ) -> dict[str, Path]:
        """Enroll `sites`, given as modalities by name, and write their directories, keys included.

        This is for sites that the operator runs, as in tests. A hospital makes its own key.
        In a further study, an enrolled site keeps its directory, and a new one joins only there.
        """
        with self.open_default_study() as session:
            authority = session.load_authority()
        try:
            records = [
                SiteRecord(
                    name=name,
                    credential_id=generate_credential_id(),
                    modalities=tuple(modalities),
                    authority_generation=authority.generation,
                    weight_multiplier=weight_multiplier,
                )
                for name, modalities in sites.items()
            ]
        except ValidationError as error:
            raise ConfigurationError(f"invalid site: {describe_validation_error(error)}") from None
        with self.open_default_study() as session:
            new_records = records
            if self.is_further_study:
                names = {x.name for x in session.get_registry(timeout).sites if is_admitted(x)}
                new_records = [
                    site.replace(modalities=(), is_enrollment_only=True)
                    for site in records
                    if site.name not in names
                ]
            for batch in register_sites(session, new_records, timeout):
                for site in batch:
                    peer = Peer(Role.SITE, site.name, site.credential_id)
                    authority.issue_credentials(peer, directory := output_directory / site.name)
                    write_record(directory / CONNECTION_FILE_NAME, self.connection)
        if self.is_further_study:
            add_enrolled_sites(self, list(map(convert_record, records)), timeout)
        return {name: output_directory / name for name in sites}

    async def _write_credential(self) -> None:
        """Sign locally if possible, which also replaces a certificate that has expired."""
        if (path := self.directory / AUTHORITY_DIRECTORY_NAME).exists():
            peer = self._network.credentials.peer
            CertificateAuthority(path).issue_credentials(peer, self.directory)
        else:
            await super()._write_credential()

    async def _report_renewal(self, directory: Path) -> None:
        if (directory / AUTHORITY_DIRECTORY_NAME).exists():
            store_renewal(directory)
            with suppress(TimeoutError):  # `list_actions` repeats the report
                async with asyncio.timeout(REPORT_TIMEOUT_SECONDS):
                    await report_renewals(self._enrollment_leader, [directory])

    async def _set_finished(self, is_finished: bool) -> int:
        await self._repeat_revocations()
        latest = await self._leader.call(operators.GET_LATEST, Empty())
        request, previous = FinishRequest(is_finished=is_finished, after=latest.number), None
        while (progress := await self._leader.call(SET_FINISHED, request)).number is None:
            if is_finished and progress.awaited_sites and progress != previous:
                message = "rounds continue until %s have resent their confirmed updates"
                logger.warning(message, format_names(progress.awaited_sites))
            request, previous = request.replace(is_poll=True), progress
        return progress.number

    async def _poll_progress(self, endpoint: Call[Request, Progress], request: Request) -> int:
        while (number := (await self._leader.call(endpoint, request)).number) is None:
            pass
        return number
