"""Scores by which a member ranks candidate words, given the difference of two versions."""

from collections import defaultdict

import torch
from torch.nn.functional import normalize

DAMPING = 0.1  # added to each eigenvalue of a covariance, as a fraction of their mean


def score_rows(table_step):
    return table_step.norm(dim=1)


def score_inputs(layer_step, candidate_inputs):
    """A linear layer's step lies near the span of its inputs. Score the share of each inside it."""
    _, singular_values, basis = torch.linalg.svd(layer_step.double())
    shares = normalize(candidate_inputs.double() @ basis.T).square()
    return -(shares / singular_values.clamp(min=1e-12)).sum(1)


def count_recovered(scores, candidates, planted_tokens):
    """Tied scores, as from a step of zero, recover nothing."""
    cutoff = scores.topk(2 * len(planted_tokens) + 1).values[-1]
    return len(set(candidates[scores > cutoff].tolist()) & set(planted_tokens))


def compute_logits(model, token_ids):
    with torch.autocast("cpu", torch.bfloat16):
        return model(token_ids, attention_mask=token_ids != 0).logits.float()


def trace_layers(model, layer_names, token_ids):
    """Return each layer's inputs (side 0) and output gradients (side 1), by name and side."""
    inputs, outputs = {}, {}

    def record_call(layer, arguments, output):
        inputs[layer], outputs[layer] = arguments[0].detach(), output

    layers = [model.get_submodule(name) for name in layer_names]
    hooks = [layer.register_forward_hook(record_call) for layer in layers]
    margin = compute_logits(model.eval(), token_ids).diff().sum()
    for hook in hooks:
        hook.remove()
    gradients = torch.autograd.grad(margin, [outputs[layer] for layer in layers])
    return {
        (name, side): factor
        for name, layer, gradient in zip(layer_names, layers, gradients, strict=True)
        for side, factor in enumerate([inputs[layer], gradient])
    }


class GradientScore:
    """Correlates a step with each candidate's gradient in the linear layers `layer_names`.

    One token's gradient is the outer product of a layer's output gradient and its input. Both
    factors are whitened with public sentences, which removes what common words contribute.
    """

    def __init__(self, model, layer_names, public_ids, candidate_ids, position):
        covariances, factors = defaultdict(int), defaultdict(list)
        for batch in public_ids.split(50):
            for key, factor in trace_layers(model, layer_names, batch).items():
                rows = (factor[batch != 0] if factor.ndim == 3 else factor).float()
                covariances[key] += rows.T @ rows
        for batch in candidate_ids.split(256):
            for key, factor in trace_layers(model, layer_names, batch).items():
                rows = factor[:, position] if factor.ndim == 3 else factor
                factors[key].append(rows.to(torch.bfloat16, copy=True))
        self._layer_names, self._whitening, self._factors = layer_names, {}, {}
        for (name, side), covariance in covariances.items():
            eigenvalues, basis = torch.linalg.eigh(covariance / covariance.diag().mean())
            matrix = self._whitening[name, side] = basis / (eigenvalues.relu() + DAMPING).sqrt()
            rows = torch.cat(factors.pop((name, side))).float()
            rows = rows if side else rows - rows.mean(0)
            self._factors[name, side] = normalize(rows @ matrix).bfloat16()

    def compute_correlations(self, steps):
        """Return one for each candidate. Its sign depends on the example's unknown label."""
        total = 0
        for name in self._layer_names:
            step = self._whitening[name, 1].T @ steps[f"{name}.weight"] @ self._whitening[name, 0]
            step = (step / step.square().mean().sqrt()).bfloat16()
            total += ((self._factors[name, 1] @ step).float() * self._factors[name, 0]).sum(1)
        return (total - total.median()) / total.std()
