"""Checks P10 for continuous sites, each of whose steps adds 1 to an element of its own."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from blockfed.model.config import EncodingConfig
from blockfed.testing.history.events import Fetch
from blockfed.testing.history.index import History, Violation
from blockfed.testing.history.probe import STEP_BLOCK, Probe

LOSSLESS_TOLERANCE = 1e-6
QUANTIZED_TOLERANCE = 0.03  # three sites' weights may each round by 1/127


def check_steps(probe: Probe, history: History) -> Iterator[Violation]:
    """Check both blocks' steps. The unheld block's contributors decide the other's holds."""
    fetches = history.get_events(Fetch)
    contents = {e.number: e.steps for e in fetches if e.steps}
    unheld_contents = {e.number: e.unheld_steps for e in fetches if e.unheld_steps}
    yield from _check_block(probe, history, contents)
    yield from _check_block(probe, history, unheld_contents)
    for number, content in unheld_contents.items():
        if number in history.rollbacks or not (old_content := unheld_contents.get(number - 1)):
            continue
        changes = _subtract_steps(probe, content, old_content)
        # An update may consist of held progress alone, which the unheld block does not show.
        is_changed = _subtract_steps(probe, contents[number], contents[number - 1]) != 0
        count, is_held = (changes.any(axis=1) | is_changed.any(axis=1)).sum(), not is_changed.any()
        if is_held != (count < probe.min_contributors):
            verb = "holds" if is_held else "advances"
            yield Violation("P4", f"version {number} {verb} {STEP_BLOCK} with {count} contributors")
        # The other block is never held, so its steps are the new ones of the same updates.
        is_missing = (changes > _get_tolerance(probe)) & ~is_changed
        for site, row in zip(probe.continuous_site_names, is_missing, strict=True):
            if not is_held and (indexes := np.flatnonzero(row).tolist()):
                detail = f"version {number} advances {STEP_BLOCK} without steps {indexes} of {site}"
                yield Violation("P6", detail)


def _subtract_steps(probe: Probe, content: bytes, old_content: bytes) -> NDArray[np.float32]:
    """Return the changes, without the residual that ternary steps add to earlier training steps."""
    new, old = probe.decode_steps(content), probe.decode_steps(old_content)
    return np.where(old == 0, new, 0) if probe.encodings.download == "ternary" else new - old


def _get_tolerance(probe: Probe) -> float:
    return LOSSLESS_TOLERANCE if probe.encodings == EncodingConfig() else QUANTIZED_TOLERANCE


def _check_block(probe: Probe, history: History, contents: dict[int, bytes]) -> Iterator[Violation]:
    """A step enters one version, with at most its site's weight, and no later one changes it."""
    tolerance = _get_tolerance(probe)
    for number, content in contents.items():
        if not (old_content := contents.get(history.rollbacks.get(number, number - 1))):
            continue
        old = probe.decode_steps(old_content)
        changes = probe.decode_steps(content) - old
        faults = {
            "undoes": changes < -tolerance,
            "repeats": (changes > tolerance) & (old > tolerance),
        }
        for verb, mask in faults.items():
            for site, row in zip(probe.continuous_site_names, mask, strict=True):
                if indexes := np.flatnonzero(row).tolist():
                    yield Violation("P10", f"version {number} {verb} steps {indexes} of {site}")
        if (weight := changes.max(axis=1).sum()) > 1 + tolerance:
            yield Violation("P10", f"the steps in version {number} have weights of sum {weight:g}")
