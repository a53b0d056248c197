"""`code/STUDY/` in a site's directory: the fetched bundles, and the decision which may run.

Only a local command changes `approved` and `revoked`. What the servers send is stored as received,
and verified on every read.
"""

import contextlib
import shlex
from collections.abc import Callable, Collection
from pathlib import Path

from blockfed.bundles.bundle import Bundle, BundleError
from blockfed.bundles.signatures import ApprovalScope
from blockfed.client.code_bundles import read_federation_id
from blockfed.client.site_directory import SiteDirectory
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.operator_access import DEFAULT_STUDY_NAME
from blockfed.model.record import Digest, Record
from blockfed.protocol.code.records import Signatures
from blockfed.protocol.rpc import Role
from blockfed.site.privacy.policy import check_participation, read_policy
from blockfed.storage.files import create_directory, hold_file_lock, write_file_durably
from blockfed.storage.records import has_record, read_record, write_record
from blockfed.transport.tls import Credentials

CODE_DIRECTORY_NAME = "code"
APPROVALS_FILE_NAME = "approvals.json"
ARCHIVE_SUFFIX, SIGNATURES_SUFFIX = ".bundle", ".signatures"
RECENT_BUNDLE_COUNT = 2  # so that an approved bundle can still be compared with its predecessor


class UnapprovedBundleError(BlockfedError):
    """The site has approved neither this bundle nor one of its signers."""


class Approvals(Record):
    approved: tuple[Digest, ...] = ()
    revoked: tuple[Digest, ...] = ()  # no signature approves these
    recent: tuple[Digest, ...] = ()  # the last ones that were approved or started, the newest last
    last_started: Digest | None = None

    def add_recent_digest(self, digest: Digest) -> "Approvals":
        return self.replace(recent=(*_remove(self.recent, digest), digest)[-RECENT_BUNDLE_COUNT:])


class _SignatureList(Record):
    signatures: Signatures = ()


class CodeStore:
    def __init__(self, site_directory: Path, study: str | None = None) -> None:
        paths = SiteDirectory(site_directory.absolute(), study)
        self.site_directory, self.study_path, study = paths.root, paths.study_path, paths.study_name
        peer = Credentials(self.site_directory).peer
        if peer.role is not Role.SITE:
            detail = f"belongs to {peer.role} {peer.name!r}, and not to a site"
            raise ConfigurationError(f"{site_directory} {detail}")
        self.site_name = peer.name
        self.scope = ApprovalScope(read_federation_id(self.site_directory), study)
        self.directory = self.site_directory / CODE_DIRECTORY_NAME / study
        self.jobs_directory = self.directory / "jobs"
        log_name = "job.log" if study == DEFAULT_STUDY_NAME else f"job-{study}.log"
        self.log_path = self.site_directory / log_name
        self._bundles_directory = self.directory / "bundles"

    def format_command(self, name: str, *arguments: str) -> str:
        """Return the command line of `site code` for this site and study."""
        if (study := self.scope.study) != DEFAULT_STUDY_NAME:
            arguments += ("--study", study)
        return shlex.join(["blockfed", "site", "code", name, str(self.site_directory), *arguments])

    def read_approvals(self) -> Approvals:
        path = self.directory / APPROVALS_FILE_NAME
        return read_record(path, Approvals) if path.exists() else Approvals()

    def approve_bundle(self, digest: Digest) -> None:
        self._change_approvals(
            lambda old: old.add_recent_digest(digest).replace(
                approved=(*_remove(old.approved, digest), digest),
                revoked=_remove(old.revoked, digest),
            )
        )

    def revoke_bundle(self, digest: Digest) -> None:
        self._change_approvals(
            lambda old: old.replace(
                approved=_remove(old.approved, digest),
                revoked=(*_remove(old.revoked, digest), digest),
                recent=_remove(old.recent, digest),
            )
        )

    def record_start(self, digest: Digest) -> None:
        self._change_approvals(
            lambda old: old.add_recent_digest(digest).replace(last_started=digest)
        )

    def find_approval(self, digest: Digest) -> str | None:
        """Describe who has approved the bundle, as of the current policy. None: nobody."""
        approvals = self.read_approvals()
        if digest in approvals.revoked:
            return None
        if digest in approvals.approved:
            return "this site"
        trusted_signers = read_policy(self.site_directory).trusted_code_signers
        for signature in self.read_signatures(digest):
            if signature.signer in trusted_signers and self.scope.is_signature_valid(
                signature, digest
            ):
                return f"the signer {signature.signer}"
        return None

    def read_approved_bundle(self, digest: Digest) -> Bundle:
        """The only source of code that a job may run."""
        check_participation(self.study_path)
        if not self.find_approval(digest):
            raise UnapprovedBundleError(f"this site has not approved the bundle {digest}")
        return self.read_bundle(digest)

    def read_bundle(self, digest: Digest) -> Bundle:
        path = self._get_path(digest, ARCHIVE_SUFFIX)
        try:
            return Bundle.decode_archive(path.read_bytes(), digest)
        except (BundleError, FileNotFoundError) as error:
            raise BundleError(f"{path}: {error}") from None

    def find_bundle(self, digest: Digest) -> Bundle | None:
        """Return None unless the site has an intact copy."""
        with contextlib.suppress(BundleError):
            return self.read_bundle(digest)
        return None

    def save_bundle(self, bundle: Bundle) -> None:
        create_directory(self._bundles_directory)
        write_file_durably(self._get_path(bundle.digest, ARCHIVE_SUFFIX), bundle.encode_archive())

    def read_signatures(self, digest: Digest) -> Signatures:
        with contextlib.suppress(ConfigurationError):  # the next poll replaces a damaged file
            return read_record(self._get_path(digest, SIGNATURES_SUFFIX), _SignatureList).signatures
        return ()

    def save_signatures(self, digest: Digest, signatures: Signatures) -> None:
        path, record = (
            self._get_path(digest, SIGNATURES_SUFFIX),
            _SignatureList(signatures=signatures),
        )
        if not has_record(path, record):
            create_directory(self._bundles_directory)
            write_record(path, record)

    def remove_old_bundles(self, kept_digests: Collection[Digest]) -> None:
        """Bound the disk space that publications can take."""
        approvals = self.read_approvals()
        digests = {*kept_digests, *approvals.recent, approvals.last_started}
        for path in self._bundles_directory.glob("*"):
            if path.suffix in (ARCHIVE_SUFFIX, SIGNATURES_SUFFIX) and path.stem not in digests:
                path.unlink(missing_ok=True)

    def _change_approvals(self, change: Callable[[Approvals], Approvals]) -> None:
        path = create_directory(self.directory) / APPROVALS_FILE_NAME
        with hold_file_lock(path.with_suffix(".lock")):
            if not has_record(path, approvals := change(self.read_approvals())):
                write_record(path, approvals)

    def _get_path(self, digest: Digest, suffix: str) -> Path:
        return self._bundles_directory / f"{digest}{suffix}"


def _remove(digests: tuple[Digest, ...], digest: Digest) -> tuple[Digest, ...]:
    return tuple(other for other in digests if other != digest)
