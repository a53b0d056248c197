"""The PyTorch adapter: a site's training loop as a member of a federation."""

from blockfed.torch.binding import ModelMismatchError
from blockfed.torch.buffers import recompute_buffers
from blockfed.torch.continuous import ContinuousSite, join_continuously
from blockfed.torch.declaration import AmbiguousTrainingError
from blockfed.torch.dry_run import preview_update
from blockfed.torch.federation import TrainingRound, join_federation
from blockfed.torch.initial_model import write_initial_model
from blockfed.torch.revert_check import StaleWeightsError
from blockfed.torch.weight_copies import register_load_hook

__all__ = [
    "AmbiguousTrainingError",
    "ContinuousSite",
    "ModelMismatchError",
    "StaleWeightsError",
    "TrainingRound",
    "join_continuously",
    "join_federation",
    "preview_update",
    "recompute_buffers",
    "register_load_hook",
    "write_initial_model",
]
