"""Which bundles the cluster retains, and whose updates it refuses. The last bundle is current."""

from collections.abc import Iterable

from blockfed.model.record import Digest
from blockfed.protocol.code.records import MAX_SIGNATURE_COUNT, CodeSignature, PublishedBundle
from blockfed.protocol.errors import ErrorCode, RefusalReason, RequestError
from blockfed.protocol.sites import Declaration, Refusal, build_refusal
from blockfed.server.coordinator.records import ClusterState

MAX_RETAINED_COUNT = 20
MAX_RETAINED_BYTES = 20 << 20  # of all archives; etcd holds them, and each backup reads them


def find_bundle(state: ClusterState, digest: Digest) -> PublishedBundle | None:
    return next((bundle for bundle in state.code_bundles if bundle.digest == digest), None)


def get_bundle(state: ClusterState, digest: Digest) -> PublishedBundle:
    if (bundle := find_bundle(state, digest)) is None:
        detail = f"the bundle {digest} was never published, or is no longer retained"
        raise RequestError(ErrorCode.NOT_FOUND, detail)
    return bundle


def publish_bundle(state: ClusterState, bundle: PublishedBundle) -> ClusterState:
    """Make `bundle` the current one. If it is retained, it keeps its archive and signatures."""
    signatures = bundle.signatures
    if old := find_bundle(state, bundle.digest):
        bundle = (
            old if old == state.current_bundle else old.replace(published_at=bundle.published_at)
        )
    bundles = [*(other for other in state.code_bundles if other.digest != bundle.digest), bundle]
    while len(bundles) > MAX_RETAINED_COUNT or (
        sum(other.archive_bytes for other in bundles) > MAX_RETAINED_BYTES
    ):
        del bundles[0]
    return add_signatures(state.replace(code_bundles=tuple(bundles)), bundle.digest, signatures)


def add_signatures(
    state: ClusterState, digest: Digest, signatures: Iterable[CodeSignature]
) -> ClusterState:
    """A signer has one signature of a bundle. Only the sites decide whether it is valid."""
    old = get_bundle(state, digest)
    by_signer = {signature.signer: signature for signature in (*old.signatures, *signatures)}
    if len(by_signer) > MAX_SIGNATURE_COUNT:
        detail = f"a bundle can have the signatures of at most {MAX_SIGNATURE_COUNT} signers"
        raise RequestError(ErrorCode.BAD_REQUEST, detail)
    new = old.replace(signatures=tuple(by_signer.values()))
    return state.replace(code_bundles=tuple(new if b is old else b for b in state.code_bundles))


def check_declared_code(state: ClusterState, declaration: Declaration) -> Refusal | None:
    bundle, digest = state.current_bundle, declaration.script_digest
    if not (bundle and state.settings.rounds.require_current_bundle) or digest == bundle.digest:
        return None
    source = (
        f"the code {digest}" if digest else "no code (allowed_telemetry may lack script_digest)"
    )
    return build_refusal(
        RefusalReason.UNEXPECTED_CODE,
        f"the update names {source}, and the study requires the bundle {bundle.digest}; approve "
        "it, and use `blockfed site run`",
    )
