"""The checks of a masked update's declaration that need no mask service. Pure."""

from blockfed.codec.masked import compute_scale
from blockfed.model.codec import Encoding
from blockfed.model.config import SecureAggregationConfig
from blockfed.model.layout import Layout
from blockfed.model.schema import TensorKind
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.masks import EnvelopeHeader, list_masked_sections
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import CAPACITY_FAULT_PREFIX, Declaration, Refusal, build_refusal


def compute_scales(config: SecureAggregationConfig, capacity: float) -> dict[TensorKind, float]:
    return {
        TensorKind.PARAMETER: compute_scale(config.max_delta, capacity),
        TensorKind.BUFFER: compute_scale(config.max_buffer_value, capacity),
    }


def check_masking(
    config: SecureAggregationConfig | None,
    layout: Layout,
    site: SiteRecord,
    declaration: Declaration,
    weight_capacity: float | None,
) -> Refusal | None:
    """Return the fault of an otherwise valid declaration. Neither mode admits the other's.

    `weight_capacity` is None until it is fixed, and no upload completes before that.
    """
    is_masked, envelope = declaration.encoding is Encoding.MASKED, declaration.envelope
    if config is None:
        detail = "the update is masked, but the federation has no secure aggregation"
        is_plaintext = not is_masked and envelope is None and not declaration.wide_chunks
        return None if is_plaintext else build_refusal(RefusalReason.SCHEMA_MISMATCH, detail)
    if not is_masked or envelope is None:
        detail = (
            "the federation uses secure aggregation and accepts only masked updates; the site "
            "must run `blockfed site mask-setup`"
        )
        return build_refusal(RefusalReason.MASKING_REQUIRED, detail)
    try:
        header = envelope.header
    except ValueError:
        return build_refusal(RefusalReason.INVALID_ENVELOPE, "the envelope's header is malformed")
    if weight_capacity not in (None, header.weight_capacity):
        detail = (
            f"{CAPACITY_FAULT_PREFIX} {header.weight_capacity:.15g}, but that of the federation "
            f"is {weight_capacity:.15g}; submit the update again"
        )
        return build_refusal(RefusalReason.INVALID_ENVELOPE, detail)
    fault = _describe_header_fault(config, layout, site, declaration, header)
    return build_refusal(RefusalReason.INVALID_ENVELOPE, fault) if fault else None


def _describe_header_fault(
    config: SecureAggregationConfig,
    layout: Layout,
    site: SiteRecord,
    declaration: Declaration,
    header: EnvelopeHeader,
) -> str | None:
    if (header.site, header.base_number) != (site.name, declaration.base.number):
        return f"the envelope is for site {header.site!r} and base version {header.base_number}"
    signed_weights = {section.block: section.weight for section in header.sections}
    weights = {block: signed_weights.get(block, 0) for block in declaration.example_counts}
    scales = compute_scales(config, header.weight_capacity)
    sections = list_masked_sections(layout, weights, declaration.buffer_only_blocks, scales)
    if header.sections != sections:
        return "the envelope's blocks, chunks or scales differ from those of the declaration"
    for block, count in declaration.example_counts.items():
        if weights[block] > (max_weight := count * site.weight_multiplier):
            return (
                f"block {block!r} has weight {weights[block]:g}, above {max_weight:g}, which is "
                "its example count times the site's weight_multiplier"
            )
    for block, kind, *_ in sections:
        norms = declaration.norms if kind is TensorKind.PARAMETER else declaration.buffer_norms
        if block not in norms:
            return f"the declaration has no {kind} norm of block {block!r}"
    return None
