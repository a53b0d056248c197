"""The durable ledger of a site's differential-privacy budget. See docs/differential-privacy.md."""

import asyncio
import itertools
import logging
import os
import time
from dataclasses import dataclass
from pathlib import Path

from pydantic import ValidationError
from safetensors import SafetensorError, safe_open

from blockfed.client.site_directory import SiteDirectory
from blockfed.errors import ConfigurationError
from blockfed.model.record import Record
from blockfed.protocol.budget import (
    MAX_JOB_COUNT,
    MERGE_CHARGES,
    PAGE_JOB_COUNT,
    Charge,
    Charges,
    Mechanism,
)
from blockfed.site.privacy.budget_accountant import (
    BudgetCheck,
    PrivacyBudget,
    compute_epsilon,
    count_steps,
)
from blockfed.site.privacy.budget_key import (
    KEY_FILE_NAME,
    BudgetKey,
    compute_checksum,
    is_encrypted,
)
from blockfed.site.privacy.policy import POLICY_FILE_NAME, PolicyError, read_policy
from blockfed.storage.files import hold_file_lock
from blockfed.storage.records import write_record
from blockfed.transport.leader import LeaderClient

LEDGER_FILE_NAME = "budget.json"
RECENT_UPDATE_COUNT = 32  # in each study
STATE_DIRECTORY_NAME = "differential-privacy"  # of private blocks and saved progress
CHARGES_KEY = "blockfed.charges"  # in the metadata of those files

logger = logging.getLogger(__name__)


class LedgerRecord(Record):
    charges: Charges
    # The spent epsilon at each of the latest updates, by ID. Only these updates may be sent.
    # In a further study, the key is "STUDY/ID".
    update_epsilons: dict[str, float] = {}


@dataclass
class _Job:
    """Only the process that has created an ID raises its count."""

    id: str
    step_count: int = 0  # also in memory, in case a restore replaces the file


_last_jobs: dict[tuple[Path, Mechanism], _Job] = {}  # of this process, by site directory
os.register_at_fork(after_in_child=_last_jobs.clear)


class BudgetLedger:
    """One job's access to the ledger. Several processes and studies may use it at once."""

    def __init__(self, site_directory: Path) -> None:
        self._paths = SiteDirectory(site_directory.absolute())
        self.directory = self._paths.root
        self._path = self.directory / LEDGER_FILE_NAME
        self._lock_path = self._path.with_suffix(".lock")
        self._job: _Job | None = None  # until the first charge or check of one
        self._check = BudgetCheck(self.read_budget())

    def read_budget(self) -> PrivacyBudget:
        if (budget := read_policy(self.directory).differential_privacy) is None:
            raise ConfigurationError(
                f"{self.directory / POLICY_FILE_NAME} has no [differential_privacy] table; "
                "add one with epsilon, delta and example_counts"
            )
        return budget

    def create_file(self) -> None:
        """Create the key, and a ledger with the charges of saved training, unless they exist.

        A damaged ledger is renamed, and counts as missing.
        """
        with hold_file_lock(self._lock_path):
            BudgetKey(self.directory)  # first, so that every backup of a ledger has the key
            if not self._path.exists() or self._decode_file() is None:
                charges = self._read_saved_charges(are_required=True)
                if self._path.exists():
                    path = self._path.rename(self._path.with_suffix(f".damaged-{time.time_ns()}"))
                    logger.warning("the ledger was damaged, and is now %s", path)
                self._write_file(LedgerRecord(charges=charges))

    def build_metadata(self) -> dict[str, str]:
        """Return the metadata of saved training, whose charges must outlive the ledger."""
        return {CHARGES_KEY: self.read_file().charges.model_dump_json()}

    def merge_saved_charges(self) -> None:
        """Add the charges of saved training, which a restored ledger may lack."""
        with hold_file_lock(self._lock_path):
            record = self.read_file()
            charges = record.charges.merge_charges(self._read_saved_charges(are_required=False))
            if charges != record.charges:
                self._write_file(record.replace(charges=charges))
                logger.warning(
                    "%s lacked the charges of saved training; they are added", self._path
                )

    def read_file(self) -> LedgerRecord:
        if not self._path.exists():
            raise ConfigurationError(
                f"the privacy ledger {self._path} does not exist; restore it or, before the "
                f"site's first private step, run `blockfed site budget {self.directory} --create`"
            )
        if (record := self._decode_file()) is None:
            raise ConfigurationError(
                f"the privacy ledger {self._path} is damaged; run `blockfed site budget "
                f"{self.directory} --create`, and the next loop recovers the cluster's copy"
            )
        if any(map(is_encrypted, record.charges.jobs.values())):
            return record.replace(charges=self._decrypt_imported_charges(record.charges))
        return record

    def compute_spent_epsilon(self) -> float:
        return compute_epsilon(count_steps(self.read_file().charges), self.read_budget().delta)

    def can_charge_step(self, mechanism: Mechanism) -> bool:
        with hold_file_lock(self._lock_path):
            return self._is_within_budget(self._add_step(self.read_file().charges, mechanism))

    def charge_step(self, mechanism: Mechanism) -> bool:
        """Record one step durably. Returns False, without a charge, if it exceeds the budget."""
        with hold_file_lock(self._lock_path):
            record = self.read_file()
            if not self._is_within_budget(charges := self._add_step(record.charges, mechanism)):
                return False
            self._write_file(record.replace(charges=charges))
            job = self._select_job(charges, mechanism)
            job.step_count = charges.get_step_count(job.id)
            return True

    async def synchronize_charges(self, leader: LeaderClient) -> None:
        """Merge the ledger and the cluster's copy into both."""
        await self._exchange_charges(leader, is_trusted=False)

    async def import_charges(self, leader: LeaderClient) -> None:
        """Add the cluster's charges without authentication, as the loss of the key requires."""
        await self._exchange_charges(leader, is_trusted=True)
        await self._exchange_charges(leader, is_trusted=False)  # stores the new tags

    def record_update(self, update_id: str, study: str | None = None) -> None:
        """Permit the update to be sent, or raise if the merged charges exceed the budget."""
        with hold_file_lock(self._lock_path):
            record = self.read_file()
            budget = self.read_budget()
            epsilon = compute_epsilon(count_steps(record.charges), budget.delta)
            if not self._is_within_budget(record.charges):
                raise PolicyError(
                    f"the steps in {self._path} have epsilon={epsilon:.3f}, "
                    f"above the policy's {budget.epsilon:g}; nothing was sent. Raise epsilon to "
                    "send more"
                )
            old_epsilons = _select_epsilons(record, study)
            items = [*old_epsilons.items(), (update_id, epsilon)][-RECENT_UPDATE_COUNT:]
            epsilons = {k: x for k, x in record.update_epsilons.items() if _get_study(k) != study}
            epsilons |= {f"{study}/{k}" if study else k: x for k, x in items}
            self._write_file(record.replace(update_epsilons=epsilons))

    def read_update_epsilons(self, study: str | None) -> dict[str, float]:
        """Return the spent epsilon at each of a study's latest updates, by ID."""
        return _select_epsilons(self.read_file(), study)

    def _decode_file(self) -> LedgerRecord | None:
        """Return None if it is damaged. The charges of release 0.3.0 have no checksums."""
        try:
            record = LedgerRecord.decode(self._path.read_bytes())
        except OSError as error:
            raise ConfigurationError(f"cannot read {self._path}: {error.strerror}") from None
        except ValidationError:
            return None
        jobs = record.charges.jobs
        if any(x.tag not in (None, compute_checksum(job_id, x)) for job_id, x in jobs.items()):
            return None
        return record.replace(
            charges=Charges(jobs={k: x.replace(tag=None) for k, x in jobs.items()})
        )

    def _decrypt_imported_charges(self, charges: Charges) -> Charges:
        """Release 0.3.0 imports ciphertexts and replaces their tags, so the IDs verify them."""
        key_path, jobs = self.directory / KEY_FILE_NAME, dict(charges.jobs)
        key = BudgetKey(self.directory) if key_path.exists() else None
        for job_id in (job_id for job_id, x in charges.jobs.items() if is_encrypted(x)):
            charge = key.decrypt_charge(job_id, jobs[job_id]) if key else None
            if not (key and charge and key.has_created_job(job_id, charge.mechanism)):
                raise ConfigurationError(
                    f"the privacy ledger {self._path} has encrypted charges, which "
                    f"`--import-charges` of release 0.3.0 has stored, and {key_path} cannot verify "
                    "them; restore the earlier key, or the newest ledger from before that import"
                )
            jobs[job_id] = charge
        return Charges(jobs=jobs)

    def _write_file(self, record: LedgerRecord) -> None:
        """In this file, each tag is a checksum without a key, so the key's loss damages nothing."""
        jobs = {k: x.replace(tag=compute_checksum(k, x)) for k, x in record.charges.jobs.items()}
        write_record(self._path, record.replace(charges=Charges(jobs=jobs)))

    def _read_saved_charges(self, are_required: bool) -> Charges:
        charges, pattern = Charges(), f"{STATE_DIRECTORY_NAME}/[!.]*.safetensors"
        for path in (x for study in self._paths.list_study_paths() for x in study.glob(pattern)):
            try:
                with safe_open(path, "np") as file:
                    content = (file.metadata() or {}).get(CHARGES_KEY)
            except FileNotFoundError:
                continue
            except SafetensorError as error:
                raise ConfigurationError(f"cannot read {path}; move it away: {error}") from None
            if content:
                charges = charges.merge_charges(Charges.decode(content))
            elif are_required:  # from release 0.3.0
                raise ConfigurationError(
                    f"{path} has training whose charges only the missing {self._path} records; "
                    "restore that ledger, or move this file away to continue without its training"
                )
        return charges

    async def _exchange_charges(self, leader: LeaderClient, is_trusted: bool) -> None:
        """Send the newest page of jobs, and then the older jobs that the cluster's copy lacks."""
        jobs = list((await asyncio.to_thread(self._sign_charges)).jobs.items())
        while True:
            stored = await leader.call(MERGE_CHARGES, Charges(jobs=dict(jobs[-PAGE_JOB_COUNT:])))
            jobs = [job for job in jobs[:-PAGE_JOB_COUNT] if not _has_charge(stored, *job)]
            if not jobs:
                break
        await asyncio.to_thread(self._merge_charges, stored, is_trusted)

    def _sign_charges(self) -> Charges:
        is_allowed = read_policy(self.directory).allows_telemetry("privacy_budget")
        with hold_file_lock(self._lock_path):
            key = BudgetKey(self.directory)
            charges = key.sign_charges(self.read_file().charges)
        return charges if is_allowed else key.encrypt_charges(charges)

    def _merge_charges(self, charges: Charges, is_trusted: bool) -> None:
        """An invalid tag raises: after the loss of a key, ignoring its charge would overspend."""
        with hold_file_lock(self._lock_path):
            record, key = self.read_file(), BudgetKey(self.directory)
            newer_jobs, error = {}, None
            for job_id, stored in charges.jobs.items():
                if stored.step_count <= record.charges.get_step_count(job_id):
                    continue
                charge = key.decrypt_charge(job_id, stored)
                is_authentic = key.is_authentic(job_id, charge)
                # A later key replaces the tag of a charge, but not its encrypted mechanism.
                if is_encrypted(stored) and not (
                    is_authentic or key.has_created_job(job_id, charge.mechanism)
                ):
                    error = PolicyError(
                        f"the servers report {charge.step_count} steps of job {job_id} that "
                        f"{key.path} cannot decrypt, so the ledger lacks them. If this site had "
                        f"another key, restore the newest {self._path.name}, or run `blockfed site "
                        f"budget {self.directory} --import-charges` with each key; otherwise the "
                        "charge is false, so report it to the operator"
                    )
                    continue
                if not (is_trusted or is_authentic):
                    raise PolicyError(
                        f"the servers report {charge.step_count} steps of job {job_id} that "
                        f"{key.path} did not sign; the ledger is unchanged. If this site had "
                        "another key, restore it or run `blockfed site budget "
                        f"{self.directory} --import-charges`; otherwise the charge is false, so "
                        "report it to the operator"
                    )
                newer_jobs[job_id] = charge.replace(tag=None)
            if newer_jobs:
                merged = record.charges.merge_charges(Charges(jobs=newer_jobs))
                self._write_file(record.replace(charges=merged))
                logger.warning("%s lacked charges that the cluster has; they are added", self._path)
            if error:
                raise error

    def _select_job(self, charges: Charges, mechanism: Mechanism) -> _Job:
        """The trainers of a process share a job, because the ledger has a limited size."""
        if self._job is None:
            job = _last_jobs.get((self.directory, mechanism))
            if job is None or charges.get_step_count(job.id) < job.step_count:
                key = BudgetKey(self.directory)
                job_ids = (key.create_job_id(mechanism) for _ in itertools.count())
                job = _Job(next(job_id for job_id in job_ids if job_id not in charges.jobs))
            self._job = _last_jobs[self.directory, mechanism] = job
        return self._job

    def _add_step(self, charges: Charges, mechanism: Mechanism) -> Charges:
        job = self._select_job(charges, mechanism)
        stored = charges.jobs.get(job.id)  # a forked process may have raised it
        if stored is None and len(charges.jobs) >= MAX_JOB_COUNT:
            raise PolicyError(f"{self._path} has its limit of {MAX_JOB_COUNT} jobs")
        step_count = max(job.step_count, stored.step_count if stored else 0) + 1
        charge = Charge(mechanism=mechanism, step_count=step_count)
        return Charges(jobs=charges.jobs | {job.id: charge})

    def _is_within_budget(self, charges: Charges) -> bool:
        if (budget := self.read_budget()) != self._check.budget:
            self._check = BudgetCheck(budget)
        return self._check.is_within_budget(charges)


def _select_epsilons(record: LedgerRecord, study: str | None) -> dict[str, float]:
    epsilons = record.update_epsilons.items()
    return {key.rpartition("/")[2]: x for key, x in epsilons if _get_study(key) == study}


def _get_study(update_key: str) -> str | None:
    return update_key.rpartition("/")[0] or None


def _has_charge(stored: Charges, job_id: str, charge: Charge) -> bool:
    step_count = stored.get_step_count(job_id)
    if step_count == charge.step_count:
        return stored.jobs[job_id].tag == charge.tag
    return step_count > charge.step_count
