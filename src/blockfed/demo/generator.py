"""Generated patients for five modalities, with label skew, site shift and uneven site sizes.

A patient has four latent findings per modality. Inputs are noisy renderings of the findings, and
labels are noisy functions of them. The `prognosis` label needs slides and reports together, and
depends on a report finding that no other task uses.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from blockfed.demo.dataset import Examples, Site

Array = NDArray[np.float64]

FULL_SITE_COUNT = 400
SITE_COUNTS = {"report": 400, "xray": 300, "ecg": 140, "mri": 60, "pathology": 14}
TASK_MODALITIES = {name: (name,) for name in SITE_COUNTS} | {"prognosis": ("pathology", "report")}
MIN_SITES_PER_MODALITY = 4

MEDIAN_EXAMPLE_COUNT = 200
MIN_EXAMPLE_COUNT = 16
TEST_SITES_PER_MODALITY = 14
TEST_EXAMPLE_COUNT = 400

FINDING_COUNT = 4
VOCABULARY_SIZE = 128
REPORT_TOKEN_COUNT = 48
SLIDE_TILE_COUNT = 12
LESION_TILE_FRACTION = 0.5
# Each finding sets the amplitude of one plane wave of random phase, so no linear model reads it.
# By modality: the input shape, and each finding's frequency in cycles per sample along each axis.
WAVES: dict[str, tuple[tuple[int, ...], list[tuple[float, ...]]]] = {
    "xray": ((12, 12), [(1 / 4, 0), (0, 1 / 4), (1 / 4, 1 / 4), (1 / 4, -1 / 4)]),
    "ecg": ((128,), [(1 / 16,), (1 / 8,), (1 / 4,), (3 / 8,)]),
    "mri": ((6, 6, 6), [(1 / 3, 0, 0), (0, 1 / 3, 0), (0, 0, 1 / 3), (1 / 3, 1 / 3, 0)]),
    "pathology": ((4, 4), [(1 / 4, 0), (0, 1 / 4), (1 / 4, 1 / 4), (1 / 4, -1 / 4)]),
}
# The log-odds that each finding adds to each token. The language is the same for every seed.
TOKEN_LOADINGS = np.random.default_rng(0).normal(0, 0.6, (FINDING_COUNT, VOCABULARY_SIZE))


@dataclass(frozen=True)
class SiteShift:
    """How one site's patients and equipment differ from the others', for one modality."""

    finding_means: Array  # the case mix, which skews the labels
    gain: float
    artifact: Array  # added to every input, or to every token's log-odds


def generate_sites(seed: int, site_count: int = FULL_SITE_COUNT) -> list[Site]:
    """Return `site_count` sites with the consortium's proportions of modalities."""
    modalities_by_site = assign_modalities(np.random.default_rng(seed), site_count)
    test_indexes = set()
    for name in SITE_COUNTS:
        indexes = [index for index, names in enumerate(modalities_by_site) if name in names]
        test_indexes.update(indexes[:TEST_SITES_PER_MODALITY])
    return [
        generate_site(seed, index, modalities, is_test_site=index in test_indexes)
        for index, modalities in enumerate(modalities_by_site)
    ]


def assign_modalities(rng: Generator, site_count: int) -> list[list[str]]:
    """Return each site's modalities. No site has all five."""
    modalities_by_site: list[list[str]] = [[] for _ in range(site_count)]
    for name, full_count in SITE_COUNTS.items():
        count = max(MIN_SITES_PER_MODALITY, round(full_count * site_count / FULL_SITE_COUNT))
        candidates = [names for names in modalities_by_site if len(names) < len(SITE_COUNTS) - 1]
        for index in rng.choice(len(candidates), count, replace=False):
            candidates[index].append(name)
    return modalities_by_site


def generate_site(
    seed: int,
    index: int,
    modalities: list[str],
    *,
    is_test_site: bool,
    example_count: int | None = None,
) -> Site:
    """Return one site. Without `example_count`, its size is log-normal with sigma 1."""
    rng = np.random.default_rng([seed, index, 1])
    sampled_count = max(MIN_EXAMPLE_COUNT, round(MEDIAN_EXAMPLE_COUNT * rng.lognormal()))
    shifts = {name: _sample_shift(rng, name) for name in modalities}
    training_examples = _generate_examples(rng, shifts, example_count or sampled_count)
    test_examples = _generate_examples(rng, shifts, TEST_EXAMPLE_COUNT) if is_test_site else None
    return Site(index, training_examples, test_examples)


def _sample_shift(rng: Generator, modality: str) -> SiteShift:
    shape = WAVES[modality][0] if modality in WAVES else (VOCABULARY_SIZE,)
    return SiteShift(
        finding_means=rng.normal(0, 0.5, FINDING_COUNT),
        gain=rng.lognormal(0, 0.15),
        artifact=rng.normal(0, 0.3, shape),
    )


def _generate_examples(rng: Generator, shifts: dict[str, SiteShift], count: int) -> Examples:
    findings = {
        name: rng.normal(shift.finding_means, 1, (count, FINDING_COUNT))
        for name, shift in shifts.items()
    }
    scores = {name: values @ [1, -1, 0.5, 0] for name, values in findings.items()}
    if "pathology" in findings:
        slide, report = findings["pathology"].T, findings["report"].T
        scores["prognosis"] = slide[3] - slide[2] + report[3] + 0.5 * slide[0] * report[0]
    inputs = {name: _render_input(rng, name, findings[name], shifts[name]) for name in shifts}
    labels = {
        task: (rng.normal(score, 0.5) > 0.5).astype(np.float32)[:, None]
        for task, score in scores.items()
    }
    return Examples(inputs, labels)


def _render_input(rng: Generator, modality: str, findings: Array, shift: SiteShift) -> NDArray[Any]:
    if modality == "report":
        return _sample_tokens(rng, findings @ TOKEN_LOADINGS + shift.artifact)
    amplitudes = np.logaddexp(0, findings)
    if modality == "pathology":  # a slide is a bag of tiles, and only some show the lesion
        is_lesion = rng.random((len(findings), SLIDE_TILE_COUNT, 1)) < LESION_TILE_FRACTION
        amplitudes = amplitudes[:, None] * is_lesion
    values = rng.normal(_render_waves(rng, modality, amplitudes), 0.5)
    return (shift.gain * values + shift.artifact).astype(np.float32)


def _render_waves(rng: Generator, modality: str, amplitudes: Array) -> Array:
    """Return the sum of one wave per finding, which is the last axis of `amplitudes`."""
    shape, frequencies = WAVES[modality]
    waves = np.exp(2j * np.pi * np.tensordot(frequencies, np.indices(shape), 1))
    phases = np.exp(2j * np.pi * rng.random(amplitudes.shape))
    return np.asarray(np.tensordot(amplitudes * phases, waves, 1).real, np.float64)


def _sample_tokens(rng: Generator, log_odds: Array) -> NDArray[np.int32]:
    odds = np.exp(log_odds)
    token_counts = rng.multinomial(REPORT_TOKEN_COUNT, odds / odds.sum(axis=1, keepdims=True))
    vocabularies = np.tile(np.arange(VOCABULARY_SIZE, dtype=np.int32), len(odds))
    return vocabularies.repeat(token_counts.ravel()).reshape(-1, REPORT_TOKEN_COUNT)
