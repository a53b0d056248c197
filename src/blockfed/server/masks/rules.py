"""Decides which sums a seal releases. No I/O. See journal/mask-service.md."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from blockfed.model.config import MAX_STALENESS_LIMIT
from blockfed.model.record import Record
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.mask_administration import MaskSite, ReleaseRules
from blockfed.protocol.masks import (
    Envelope,
    HoldRule,
    MaskedSection,
    SealReply,
    SealRequest,
    SectionId,
)
from blockfed.security.envelopes import is_signed_by
from blockfed.server.masks.previous_limits import PreviousLimits
from blockfed.server.masks.seeds import SeedDecryptor

MIN_CAPACITY_SITE_COUNT = 16


class Roster(NamedTuple):
    sites: Mapping[str, MaskSite]
    previous_limits: PreviousLimits = PreviousLimits()
    revision: bytes | None = None  # in etcd; the other fields are at least as new
    # Of an envelope that passed a check while that round had no seal. Its version exists.
    highest_base: int = 0


class Seal(Record):
    """The final members of a round. The default value precedes the first round."""

    round_number: int = 0
    envelopes: tuple[Envelope, ...] = ()
    reply: SealReply = SealReply(released=(), held=())
    last_bases: dict[str, int] = {}  # by site, over this seal and all earlier ones

    def has_members(self, envelopes: Iterable[Envelope]) -> bool:
        return sorted(e.digest for e in envelopes) == sorted(e.digest for e in self.envelopes)


def compute_weight_capacity(sites: Mapping[str, MaskSite]) -> float:
    """Return a bound on any total weight, with headroom for further sites."""
    limits = [site.weight_limit for site in sites.values()]
    total = max(math.fsum(limits), MIN_CAPACITY_SITE_COUNT * max(limits, default=1))
    return 2.0 ** math.ceil(math.log2(total))


def find_envelope_fault(
    envelope: Envelope, roster: Roster, last_seal: Seal, decryptor: SeedDecryptor
) -> str | None:
    """Return why `envelope` cannot be a member of the seal after `last_seal`."""
    try:
        header = envelope.header
    except ValueError:
        return "the envelope's header is malformed"
    subject, site = f"site {header.site!r}", roster.sites.get(header.site)
    if site is None:
        return f"{subject} is not in the mask service's roster; see `blockfed site mask-setup`"
    if not is_signed_by(envelope, site.signing_key):
        return f"the envelope is not signed with the registered key of {subject}"
    if header.service_key != decryptor.public_key:
        return f"{subject} has pinned another key; ask the mask service's organization for its key"
    if not _are_disjoint(header.sections):
        return f"the sections of {subject} are empty, repeated or overlapping"
    weight = max(section.weight for section in header.sections)
    previous_limit = roster.previous_limits.get_limit(site.name, header.base_number)
    if weight > max(site.weight_limit, previous_limit):
        return f"{subject} has the weight {weight:g}, above its limit of {site.weight_limit:g}"
    if header.base_number <= (last_base := last_seal.last_bases.get(header.site, -1)):
        return f"{subject} has base {header.base_number}, and was sealed with base {last_base}"
    if decryptor.decrypt_seed(envelope) is None:
        return f"the seed of {subject} cannot be decrypted"
    return None


def build_seal(
    request: SealRequest,
    rules: ReleaseRules,
    roster: Roster,
    last_seal: Seal,
    decryptor: SeedDecryptor,
) -> Seal:
    """Return the successor of `last_seal`.

    An invalid member holds its sections. It is no error, because the coordinator can no longer
    change the members, and the roster may have changed since it checked them.
    """
    faults = [find_envelope_fault(e, roster, last_seal, decryptor) for e in request.envelopes]
    pairs = list(zip(request.envelopes, faults, strict=True))
    headers = [envelope.header for envelope, fault in pairs if not fault]
    # Every later seal needs a higher number, so a site's signature must support this one.
    if not any(request.round_number - h.base_number <= MAX_STALENESS_LIMIT + 1 for h in headers):
        detail = (
            f"round {request.round_number} has no valid envelope with a base of at most "
            f"{MAX_STALENESS_LIMIT} rounds earlier"
        )
        raise RequestError(ErrorCode.FORBIDDEN, "; ".join([detail, *filter(None, faults[:3])]))
    site_counts = Counter(header.site for header in headers)
    faults += [f"site {name!r} has {n} envelopes" for name, n in site_counts.items() if n > 1]
    invalid_ids: set[SectionId] = set()
    for envelope, fault in pairs:
        if fault or site_counts[envelope.header.site] > 1:
            invalid_ids.update([section.id for section in envelope.sections] or request.sections)

    members: dict[SectionId, list[MaskedSection]] = defaultdict(list)
    min_counts: dict[SectionId, int] = defaultdict(lambda: rules.min_contributors)
    schema_digests: dict[SectionId, set[str]] = defaultdict(set)
    for header in headers:
        for section in header.sections:
            members[section_id := section.id].append(section)
            min_counts[section_id] = max(min_counts[section_id], header.min_contributors)
            schema_digests[section_id].add(header.schema_digest)
    inconsistent_ids = _find_inconsistent_sections(members.values())

    def find_hold_rule(section_id: SectionId) -> HoldRule | None:
        weights = [section.weight for section in members[section_id]]
        if section_id in invalid_ids:
            return HoldRule.INVALID_ENVELOPE
        if len(weights) < min_counts[section_id]:
            return HoldRule.TOO_FEW_CONTRIBUTORS
        if section_id in inconsistent_ids or len(schema_digests[section_id]) > 1:
            return HoldRule.INCONSISTENT_SECTIONS
        if max(weights) > rules.max_weight_share * math.fsum(weights):
            return HoldRule.DOMINANT_WEIGHT
        return None

    hold_rules = {section_id: find_hold_rule(section_id) for section_id in request.sections}
    return Seal(
        round_number=request.round_number,
        envelopes=request.envelopes,
        reply=SealReply(
            released=tuple(section_id for section_id, rule in hold_rules.items() if not rule),
            held=tuple((section_id, rule) for section_id, rule in hold_rules.items() if rule),
            faults=tuple(filter(None, faults)),
        ),
        last_bases=last_seal.last_bases | {header.site: header.base_number for header in headers},
    )


def _are_disjoint(sections: Sequence[MaskedSection]) -> bool:
    """Return whether `sections` has distinct IDs, and nonempty chunk ranges in ascending order."""
    bounds = [bound for section in sections for bound in (section.start, section.stop)]
    return (
        0 < len(sections) == len({section.id for section in sections})
        and all(section.start < section.stop for section in sections)
        and bounds == sorted(bounds)
    )


def _find_inconsistent_sections(members: Iterable[list[MaskedSection]]) -> set[SectionId]:
    """Return the sections whose members differ in chunks or scale, or share another's chunks.

    Different scales would act as weights that the operator chose, which can isolate one update.
    """
    shapes = sorted({(s.start, s.stop, s.scale, s.id) for sections in members for s in sections})
    shape_counts = Counter(section_id for *_, section_id in shapes)
    section_ids = {section_id for section_id, count in shape_counts.items() if count > 1}
    highest_stop, highest_ids = 0, list[SectionId]()
    for start, stop, _, section_id in shapes:
        if start < highest_stop:
            section_ids.update([section_id, *highest_ids])
        if stop > highest_stop:
            highest_stop, highest_ids = stop, [section_id]
    return section_ids
