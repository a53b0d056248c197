"""A version's manifest and ledger in the exact bytes that their digests cover."""

from functools import cached_property
from typing import Self

from blockfed.model.hyperparameters import Hyperparameters
from blockfed.model.ledger import Ledger
from blockfed.model.manifest import BlockEntry, Manifest, ManifestHeader, VersionId
from blockfed.model.record import Digest, Record, compute_digest
from blockfed.model.schema import SchemaExtension

MAX_DECODED_VALUE_COUNT = 10_000  # of evaluations; each takes about 150 bytes


class VersionRecord(Record):
    manifest_json: str
    ledger_json: str

    @classmethod
    def build(
        cls,
        parent: VersionId | None,
        schema_digest: Digest,
        blocks: dict[str, BlockEntry],
        ledger: Ledger,
        created_at: float,
        rollback_of: int | None = None,
        extensions: tuple[SchemaExtension, ...] = (),
        hyperparameters: Hyperparameters | None = None,
        finish_reason: str | None = None,
    ) -> Self:
        appended_names = {block.name for extension in extensions for block in extension.blocks}
        ledger_json = ledger.model_dump_json()
        manifest = Manifest(
            number=parent.number + 1 if parent else 0,
            parent_digest=parent.digest if parent else None,
            schema_digest=schema_digest,
            ledger_digest=compute_digest(ledger_json.encode()),
            created_at=created_at,
            rollback_of=rollback_of,
            blocks={name: e for name, e in blocks.items() if name not in appended_names},
            extensions=extensions,
            appended_blocks={name: e for name, e in blocks.items() if name in appended_names},
            hyperparameters=hyperparameters or {},
            finish_reason=finish_reason,
        )
        record = cls(manifest_json=manifest.model_dump_json(), ledger_json=ledger_json)
        vars(record)["manifest"] = manifest  # a commit would otherwise wait for its decoding
        return record

    @cached_property
    def header(self) -> ManifestHeader:
        return ManifestHeader.decode(self.manifest_json)

    @cached_property
    def manifest(self) -> Manifest:
        return Manifest.decode(self.manifest_json)

    @cached_property
    def ledger(self) -> Ledger:
        return Ledger.decode(self.ledger_json)

    @cached_property
    def digest(self) -> Digest:
        return compute_digest(self.manifest_json.encode())

    @property
    def id(self) -> VersionId:
        return VersionId(number=self.header.number, digest=self.digest)

    @cached_property
    def chunk_digests(self) -> frozenset[Digest]:
        """The digests of every chunk that a replica must store for this version."""
        entries = self.manifest.blocks.values()
        return frozenset(d for entry in entries for c in entry.chunks for d in c.required_digests)

    @cached_property
    def residual_digests(self) -> frozenset[Digest]:
        """The other digests of its state. The replicas may receive them after the commit."""
        chunks = (chunk for entry in self.manifest.blocks.values() for chunk in entry.chunks)
        digests = frozenset(chunk.residual_digest for chunk in chunks if chunk.residual_digest)
        return digests - self.chunk_digests if digests else digests

    def release_large_ledger(self) -> bool:
        """Discard a decoded ledger whose reports take megabytes, and return whether it had one."""
        reports = self.ledger.evaluations.reports if "ledger" in vars(self) else ()
        if is_large := sum(len(report.metrics) for report in reports) > MAX_DECODED_VALUE_COUNT:
            del vars(self)["ledger"]  # its next use decodes it again
        return is_large

    def matches_digest(self, digest: Digest) -> bool:
        """Return whether both documents are intact and belong to the version named `digest`."""
        return (
            self.digest == digest
            and compute_digest(self.ledger_json.encode()) == self.header.ledger_digest
        )
