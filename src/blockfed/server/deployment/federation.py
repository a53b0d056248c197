"""What every node knows about its federation from the start, and what never changes."""

from functools import cached_property
from typing import Annotated

from blockfed.model.config import ClusterConfig, SecureAggregationConfig, Settings
from blockfed.model.layout import Layout
from blockfed.model.manifest import VersionId
from blockfed.model.record import OMIT_IF_EMPTY, OMIT_IF_NONE, Digest, Record, compute_digest
from blockfed.model.schema import Schema
from blockfed.protocol.rpc import Address


class Federation(Record):
    name: str
    encoded_schema: str  # the exact bytes that each manifest's `schema_digest` covers
    cluster: ClusterConfig
    # The state of a cluster that starts for the first time.
    initial_version: VersionId
    initial_settings: Settings
    secure_aggregation: Annotated[SecureAggregationConfig | None, OMIT_IF_NONE] = None  # if enabled
    mask_nodes: Annotated[tuple[Address, ...], OMIT_IF_EMPTY] = ()
    study_name: Annotated[str | None, OMIT_IF_NONE] = None  # None: the default study

    @cached_property
    def layout(self) -> Layout:
        return Layout(Schema.decode(self.encoded_schema))

    @cached_property
    def schema_digest(self) -> Digest:
        return compute_digest(self.encoded_schema.encode())
