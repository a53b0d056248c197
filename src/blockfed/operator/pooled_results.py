"""The table and the plots of pooled results, for the command line, the card and the dashboard."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from html import escape

from blockfed.model.scores import PooledEstimate, PooledResult

RESULT_HEADERS = (
    *("subgroup", "AUC", "95% interval", "binning range", "sensitivity"),
    *("sites", "positives", "negatives", "omissions"),
)
COLORS = "#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#8c564b", "#7f7f7f"
PLOT_SIZE = 200
ROW_HEIGHT = 275
MAX_LABEL_LENGTH = 24


def format_result(result: PooledResult) -> list[str]:
    """Return the cells below `RESULT_HEADERS`."""
    figures = ["too few examples of a class", "", "", ""]
    if estimate := result.estimate:
        figures = [
            f"{estimate.auc:.3f}",
            _format_range(estimate.confidence_interval),
            _format_range(estimate.binning_range),
            f"{estimate.sensitivity:.3f} ({_format_range(estimate.sensitivity_binning_range)})",
        ]
    omissions = {
        "positives": result.omitted_positive_site_count,
        "negatives": result.omitted_negative_site_count,
    }
    return [
        result.subgroup or "all",
        *figures,
        *(f"{n:,}" for n in (result.site_count, result.positive_count, result.negative_count)),
        ", ".join(f"{name} of {n} site{'s' * (n > 1)}" for name, n in omissions.items() if n),
    ]


def describe_method(results: Iterable[PooledResult]) -> str:
    specificity = next((x.estimate.specificity for x in results if x.estimate), None)
    return (f"The sensitivity is at a specificity of {specificity:g}. " if specificity else "") + (
        "The figures are estimates from the sites' histograms. The binning range, in parentheses "
        "for the sensitivity, has every value that those allow; the interval covers only the "
        "sampling of independent examples. Each site rounds its counts, and omits a class or a "
        "subgroup with too few examples. An omitted class also biases the calibration. "
        "With under 300 examples of a class at each site, the AUC can be too high."
    )


def render_plots(results: Mapping[int, Sequence[PooledResult]]) -> str:
    """Return an SVG image with the ROC and the calibration of each version and finding."""
    groups: dict[str, list[tuple[str, PooledEstimate]]] = defaultdict(list)
    for number, items in results.items():
        for item in items:
            if item.estimate:
                title = f"{item.finding}, version {number}"
                groups[title].append((item.subgroup or "all", item.estimate))
    rows = (
        f'<g transform="translate(0 {index * ROW_HEIGHT})">{_render_row(*group)}</g>'
        for index, group in enumerate(groups.items())
    )
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" class="roc" role="img" font-size="11" '
        f'font-family="sans-serif" viewBox="0 0 720 {len(groups) * ROW_HEIGHT}">'
        "<title>ROC and calibration</title>"
        f'<rect width="100%" height="100%" fill="white"/>{"".join(rows)}</svg>\n'
    )


def _format_range(limits: tuple[float, float]) -> str:
    return f"{limits[0]:.3f}-{limits[1]:.3f}"


def _render_text(x: int, y: int, text: str, attributes: str = "") -> str:
    text = "".join(character if character.isprintable() else " " for character in text)
    return f'<text x="{x}" y="{y}" {attributes}>{escape(text)}</text>'


def _render_row(title: str, estimates: Sequence[tuple[str, PooledEstimate]]) -> str:
    parts, shown = [_render_text(10, 16, title, 'font-weight="bold"')], estimates[: len(COLORS)]
    for index, (name, estimate) in enumerate(shown):
        y, label = 40 + 16 * index, f"{name[:MAX_LABEL_LENGTH]}: {estimate.auc:.3f}"
        parts += (
            _render_text(540, y, label),
            f'<circle cx="530" cy="{y - 4}" r="4" fill="{COLORS[index]}"/>',
        )
    if count := len(estimates) - len(shown):
        parts.append(_render_text(540, 40 + 16 * len(shown), f"{count} more are in the table"))
    rocs = [[(0.0, 0.0), *x.roc] for _, x in shown]
    calibrations = [[(p.mean_score, p.positive_fraction) for p in x.calibration] for _, x in shown]
    parts.append(_render_plot(45, "1 - specificity", "sensitivity", rocs, has_markers=False))
    parts.append(_render_plot(305, "mean score", "fraction of positives", calibrations))
    return "".join(parts)


def _render_plot(
    left: int,
    x_label: str,
    y_label: str,
    curves: Sequence[Sequence[tuple[float, float]]],
    has_markers: bool = True,
) -> str:
    size, centered = PLOT_SIZE, 'text-anchor="middle"'
    parts = [
        f'<path d="M0 0H{size}V{size}H0ZM0 {size}L{size} 0" fill="none" stroke="#bbb"/>',
        *(_render_text(x * size, size + 13, str(x), centered) for x in (0, 1)),
        *(_render_text(-12, size + 4 - y * size, str(y)) for y in (0, 1)),
        _render_text(size // 2, size + 24, x_label, centered),
        _render_text(-size // 2, -20, y_label, f'{centered} transform="rotate(-90)"'),
    ]
    for color, curve in zip(COLORS, curves, strict=False):
        points = [(f"{x * size:.1f}", f"{(1 - y) * size:.1f}") for x, y in curve]
        line = " ".join(map(",".join, points))
        parts.append(f'<polyline points="{line}" fill="none" stroke="{color}" stroke-width="1.5"/>')
        if has_markers:
            parts += (f'<circle cx="{x}" cy="{y}" r="2.5" fill="{color}"/>' for x, y in points)
    return f'<g transform="translate({left} 30)">{"".join(parts)}</g>'
