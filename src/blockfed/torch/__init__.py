"""The PyTorch adapter: a site's training loop as a member of a federation."""

from blockfed.torch.binding import ModelMismatchError
from blockfed.torch.continuous import ContinuousSite, join_continuously
from blockfed.torch.declaration import AmbiguousTrainingError
from blockfed.torch.federation import TrainingRound, join_federation
from blockfed.torch.initial_model import write_initial_model

__all__ = [
    "AmbiguousTrainingError",
    "ContinuousSite",
    "ModelMismatchError",
    "TrainingRound",
    "join_continuously",
    "join_federation",
    "write_initial_model",
]
