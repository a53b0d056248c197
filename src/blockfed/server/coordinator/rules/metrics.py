"""The means of the sites' training metrics."""

from collections.abc import Iterable, Iterator

from blockfed.aggregation.weights import average_metrics
from blockfed.model.config import list_modalities
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.metric_names import contains_word


def average_training_metrics(layout: Layout, updates: Iterable[AcceptedUpdate]) -> dict[str, float]:
    """Weight each metric by the examples of the modalities that it names, or else by all."""
    modalities = list_modalities(layout.schema.blocks)
    return average_metrics(
        value for update in updates for value in _weight_metrics(layout, modalities, update)
    )


def _weight_metrics(
    layout: Layout, modalities: Iterable[str], update: AcceptedUpdate
) -> Iterator[tuple[dict[str, float], int]]:
    if not update.metrics:
        return
    modality_counts: dict[str, int] = {}
    for block, count in update.effective_counts.items():
        for modality in layout.blocks[block].config.modalities:
            modality_counts[modality] = max(count, modality_counts.get(modality, 0))
    for modality in modalities:  # the update omits an encoder that is frozen
        if count := update.trained_counts.get(modality, 0):
            modality_counts.setdefault(modality, count)
    largest_count = max(update.effective_counts.values())
    for name, value in update.metrics.items():
        counts = (n for modality, n in modality_counts.items() if contains_word(name, modality))
        yield {name: value}, min(counts, default=largest_count)
