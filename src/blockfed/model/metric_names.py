"""What the name of a metric implies."""

import functools
import re

MINIMIZED_METRICS = frozenset(
    {"loss", "error", "mse", "rmse", "mae", "nll", "perplexity", "wer", "cer", "ece", "hd95"}
)
MAXIMIZED_METRICS = frozenset(
    {"accuracy", "acc", "auc", "auroc", "auprc", "f1", "dice", "iou", "precision", "recall"}
    | {"sensitivity", "specificity", "bleu", "rouge", "psnr", "ssim", "r2"}
)
INVERTING_WORDS = frozenset({"neg", "negative", "negated", "minus", "inv", "inverse"})
# Matches `1-auc`, but not `top_1_acc` or `top1-acc`. No name may lose its direction in a release,
# because a stored `stopping.metric` without `direction` would fail to decode.
SUBTRACTION_PATTERN = re.compile(r"^-|^1(?![a-z0-9])|(?<![a-z0-9])1 *-")
LOSS_WORDS = frozenset({"loss", "logloss", "nll", "perplexity", "entropy", "crossentropy", "bce"})


def list_directions(metric_name: str) -> tuple[int, ...]:
    """Return (1,) if higher is better, (-1,) if lower is, and both if the name does not tell."""
    words = _split_words(metric_name)
    is_subtraction = SUBTRACTION_PATTERN.search(metric_name.lower())
    if words and INVERTING_WORDS.isdisjoint(words) and not is_subtraction:
        if words[-1] in MAXIMIZED_METRICS:
            return (1,)
        if words[-1] in MINIMIZED_METRICS:
            return (-1,)
    return (1, -1)


@functools.lru_cache(maxsize=4096)
def contains_word(text: str, word: str) -> bool:
    return bool(re.search(rf"(?<![a-z0-9]){re.escape(word.lower())}(?![a-z0-9])", text.lower()))


def is_loss_metric(metric_name: str) -> bool:
    """Only the last word counts, because a finding's name can have one, as in `graft_loss_auc`."""
    return not LOSS_WORDS.isdisjoint(_split_words(metric_name)[-1:])


def is_score_metric(metric_name: str) -> bool:
    """Return whether the metric is at most 1, or 100 in percent."""
    return list_directions(metric_name) == (1,) and _split_words(metric_name)[-1] != "psnr"


def _split_words(metric_name: str) -> list[str]:
    return re.findall(r"[a-z0-9]+", metric_name.lower())
