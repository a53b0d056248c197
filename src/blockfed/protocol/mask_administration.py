"""What the mask service's administrator exchanges with its nodes, under its own authority."""

from typing import Annotated

from pydantic import Field

from blockfed.model.record import Count, Name, PositiveNumber, Record
from blockfed.protocol.masks import PublicKey
from blockfed.protocol.rpc import Call, Empty, Role

MAX_SITES_PER_REQUEST = 100  # they fit in one etcd transaction
MAX_WEIGHT_LIMIT = 1e12


class ReleaseRules(Record):
    min_contributors: Annotated[Count, Field(ge=2)] = 3
    max_weight_share: Annotated[float, Field(gt=0, lt=1)] = 0.8  # of one site, in one sum


class MaskSite(Record):
    name: Name
    signing_key: PublicKey
    weight_limit: Annotated[PositiveNumber, Field(le=MAX_WEIGHT_LIMIT)]


class MaskSites(Record):
    sites: tuple[MaskSite, ...]


class MaskSiteBatch(Record):
    sites: Annotated[tuple[MaskSite, ...], Field(max_length=MAX_SITES_PER_REQUEST)]


class MaskSiteName(Record):
    name: Name


class MaskNodeStatus(Record):
    etcd_state: str
    has_quorum: bool = False  # if not, the other fields are unknown
    site_count: int | None = None
    sealed_round: int | None = None  # the latest; 0 before the first seal


_ROLES = {Role.OPERATOR}

ADD_MASK_SITES = Call("/v1/masks/sites/add", _ROLES, MaskSiteBatch, Empty)
REMOVE_MASK_SITE = Call("/v1/masks/sites/remove", _ROLES, MaskSiteName, Empty)
LIST_MASK_SITES = Call("/v1/masks/sites/list", _ROLES, Empty, MaskSites)
GET_MASK_STATUS = Call("/v1/masks/status", _ROLES, Empty, MaskNodeStatus)
