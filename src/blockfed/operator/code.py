"""Publishes training code, and shows its rollout."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from blockfed.bundles.bundle import Bundle
from blockfed.bundles.signatures import ApprovalScope, SignatureFile
from blockfed.client.code_bundles import fetch_bundle, read_federation_id
from blockfed.errors import ConfigurationError
from blockfed.model.record import Digest
from blockfed.operator.session import OperatorSession
from blockfed.protocol.activity import GET_SITE_ACTIVITY
from blockfed.protocol.code import endpoints
from blockfed.protocol.code.records import MAX_SIGNATURE_COUNT, CodeSignature, SiteCode
from blockfed.protocol.membership import SiteState
from blockfed.protocol.rpc import Empty


@dataclass(frozen=True)
class RolloutGroup:
    """The sites that run the same code, and have the same state of the current bundle."""

    digest: Digest | None
    state: str
    site_count: int
    sites: list[str]


class CodeOperations(OperatorSession):
    def get_approval_scope(self) -> ApprovalScope:
        """Return the federation and the study that a signature must cover."""
        return ApprovalScope(read_federation_id(self.directory), self.study_name)

    def publish_code(
        self, bundle: Bundle, signatures: Sequence[SignatureFile] = (), timeout: float | None = None
    ) -> None:
        """Make `bundle` the study's current one. It returns once a majority has stored it."""
        publication = endpoints.Publication(
            digest=bundle.digest,
            archive=bundle.encode_archive(),
            signatures=self._verify_signatures(bundle.digest, signatures),
        )
        self.call(endpoints.PUBLISH_BUNDLE, publication, timeout)

    def add_code_signature(self, signature: SignatureFile, timeout: float | None = None) -> None:
        """Deliver a reviewer's signature of a published bundle to the sites."""
        signatures = self._verify_signatures(signature.digest, [signature])
        request = endpoints.SignatureAddition(digest=signature.digest, signatures=signatures)
        self.call(endpoints.ADD_SIGNATURES, request, timeout)

    def list_code(self, timeout: float | None = None) -> endpoints.BundleList:
        """Return the retained bundles. The last is the current one."""
        return self.call(endpoints.LIST_BUNDLES, Empty(), timeout)

    def fetch_code(self, digest: Digest, timeout: float | None = None) -> Bundle:
        """Return a retained bundle, verified against `digest`."""
        return self.run_coroutine(fetch_bundle(self._leader, digest), timeout)

    def _verify_signatures(
        self, digest: Digest, files: Sequence[SignatureFile]
    ) -> tuple[CodeSignature, ...]:
        """Every site would ignore a signature that fails here."""
        if len(files) > MAX_SIGNATURE_COUNT:
            raise ConfigurationError(f"a bundle has at most {MAX_SIGNATURE_COUNT} signatures")
        scope = self.get_approval_scope()
        for file in files:
            if not scope.is_signature_valid(file.signature, digest):
                raise ConfigurationError(
                    f"the signature is not valid for the bundle {digest} in study {scope.study!r} "
                    f"of {scope.federation_id}; its file names the bundle {file.digest} in study "
                    f"{file.study!r} of {file.federation_id!r}"
                )
        return tuple(file.signature for file in files)


def fetch_site_code(operator: OperatorSession, timeout: float | None) -> dict[str, SiteCode]:
    """Return each enrolled site's code by name, or nothing unless a bundle is published."""
    sites = operator.call(GET_SITE_ACTIVITY, Empty(), timeout).sites
    return {s.name: s.code for s in sites if s.code and s.membership is SiteState.ENROLLED}


def group_rollout(
    site_code: dict[str, SiteCode], has_site_names: bool = True
) -> list[RolloutGroup]:
    groups: dict[tuple[str, str], list[str]] = defaultdict(list)
    for name, code in site_code.items():
        groups[code.rollout_state, code.digest or ""].append(name)
    return [
        RolloutGroup(digest or None, state, len(names), names if has_site_names else [])
        for (state, digest), names in sorted(groups.items())
    ]
