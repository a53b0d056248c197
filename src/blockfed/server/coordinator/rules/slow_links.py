"""Finds the sites that miss rounds for lack of bandwidth, and a setting that admits them. Pure.

`blockfed status` names a site that was absent or stale in the last round, if an upload and a
download would take over 80% of a round at the rate of its last complete upload, and the servers
have not limited that upload. It names a machine that has delayed the last round.
"""

import math
from collections.abc import Iterator, Mapping
from functools import cache
from typing import NamedTuple

from blockfed.model.codec import MAX_TRANSFER_FRACTION, QUANTIZED_ENCODINGS, Encoding
from blockfed.model.config import EncodingSettings
from blockfed.model.layout import Layout
from blockfed.model.manifest import Manifest
from blockfed.model.schema import TensorKind, format_names
from blockfed.model.version import VersionRecord
from blockfed.protocol.monitoring import Phase, RoundTiming

MIN_ALERT_DELAY_SECONDS = 5
MIN_ALERT_DELAY_FRACTION = 0.25  # of the typical site's transfers


class SiteLink(NamedTuple):
    modalities: tuple[str, ...]
    bytes_per_second: float  # of its last upload, which stands for both directions


def list_delay_alerts(timing: RoundTiming | None, latest_number: int) -> list[str]:
    """Name a machine for which the typical site has waited in one of the last two rounds."""
    if not (timing and timing.slowest_machine) or timing.version_number < latest_number - 1:
        return []
    medians = {phase: times.median_seconds for phase, times in timing.phases.items()}
    transfer_seconds = sum(medians.get(p, 0) for p in (Phase.UPLOADED, Phase.DOWNLOADED)) - sum(
        medians.get(p, 0) for p in (Phase.UPLOAD_STARTED, Phase.DOWNLOAD_STARTED)
    )
    machine, number = timing.slowest_machine, timing.version_number
    if machine.delay_seconds < max(
        MIN_ALERT_DELAY_SECONDS, MIN_ALERT_DELAY_FRACTION * transfer_seconds
    ):
        return []
    return [
        f"machine {machine.name} delayed the typical site by {machine.delay_seconds:,.0f} s in "
        f"round {number}; check its link and its load, and see `blockfed round timing {number}`"
    ]


def list_link_alerts(
    layout: Layout,
    latest: VersionRecord,
    links: Mapping[str, SiteLink],
    encodings: EncodingSettings,
    duration_seconds: float,
    is_masked: bool,
) -> list[str]:
    """Name the sites that are absent or stale in `latest`, if their transfers exceed a round."""
    max_seconds, parent_number = (
        MAX_TRANSFER_FRACTION * duration_seconds,
        latest.manifest.number - 1,
    )
    fresh_sites = {u.site for u in latest.ledger.updates if u.base_version == parent_number}
    candidates = [
        name
        for name, link in links.items()
        if name not in fresh_sites and 2 * layout.size > max_seconds * link.bytes_per_second
    ]
    if not candidates:
        return []
    lossless_sizes = _estimate_lossless_sizes(layout, latest.manifest)

    @cache
    def estimate_size(block: str, encoding: Encoding) -> int:
        if encoding is Encoding.MASKED:
            return layout.compute_transfer_size([block], encoding)
        chunks = layout.blocks[block].trainable_chunks
        return sum(min(lossless_sizes[c.index], c.get_payload_size(encoding)) for c in chunks)

    @cache
    def estimate_round_size(
        modalities: tuple[str, ...], upload: Encoding, download: Encoding
    ) -> int:
        blocks = layout.get_permitted_blocks(modalities)
        return sum(
            estimate_size(block, upload) + estimate_size(block, download) for block in blocks
        )

    def estimate_seconds(name: str, settings: EncodingSettings) -> float:
        modalities, bytes_per_second = links[name]
        upload = Encoding.MASKED if is_masked else settings.upload[-1]
        return estimate_round_size(modalities, upload, settings.step_encoding) / bytes_per_second

    if not (names := [n for n in candidates if estimate_seconds(n, encodings) > max_seconds]):
        return []
    for proposal in _list_proposals(encodings, is_masked):
        if (seconds := max(estimate_seconds(name, proposal) for name in names)) <= max_seconds:
            break
    assignments = []
    if proposal.upload != encodings.upload:
        uploads = ",".join(proposal.upload).replace(Encoding.FLOAT32, Encoding.LOSSLESS)
        assignments.append(f"encodings.upload={uploads}")
    if proposal.download != encodings.download:
        assignments.append(f"encodings.download={proposal.download}")
    if seconds > max_seconds:
        assignments.append(f"rounds.duration_seconds={math.ceil(seconds / MAX_TRANSFER_FRACTION)}")
    slowest = max(names, key=lambda name: estimate_seconds(name, encodings))
    return [
        f"sites that miss rounds for lack of bandwidth: {format_names(names)}. At "
        f"{links[slowest].bytes_per_second * 8e-6:,.1f} Mbit/s, the slowest needs about "
        f"{estimate_seconds(slowest, encodings):,.0f} s of each {duration_seconds:g} s round for "
        f"its transfers, and {seconds:,.0f} s after `blockfed config set {' '.join(assignments)}`"
    ]


def _list_proposals(settings: EncodingSettings, is_masked: bool) -> Iterator[EncodingSettings]:
    """Yield ever less exact settings. Uploads come first, because only slow sites select them."""
    for encoding in QUANTIZED_ENCODINGS:
        if not is_masked and encoding.value_bits < settings.upload[-1].value_bits:
            settings = settings.replace(upload=(*settings.upload, encoding))
        yield settings
        if encoding.value_bits < settings.step_encoding.value_bits:
            yield (settings := settings.replace(download=encoding.value))


def _estimate_lossless_sizes(layout: Layout, manifest: Manifest) -> dict[int, int]:
    """Return sizes by chunk index. The steps show what compression and frozen tensors save."""
    stored_chunks = manifest.index_chunks(layout)
    sizes = {chunk.index: chunk.size for chunk in layout.chunks}
    if any(stored.steps for stored in stored_chunks.values()):
        for index, stored in stored_chunks.items():
            if stored.steps and stored.steps[-1].encoding.is_exact:
                sizes[index] = stored.steps[-1].size
            elif not stored.steps and layout.chunks[index].kind is TensorKind.PARAMETER:
                # A block without a revision may have been held for lack of these very sites.
                sizes[index] *= not manifest.blocks[layout.chunks[index].block].revision
    return sizes
