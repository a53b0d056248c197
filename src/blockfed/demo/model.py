"""The reference model: an encoder and a projection per modality, a shared trunk, task heads."""

import math
from collections.abc import Mapping, Sequence

import torch
from torch import Tensor, nn

from blockfed.demo.generator import TASK_MODALITIES, VOCABULARY_SIZE
from blockfed.model.config import BlockConfig

EMBEDDING_SIZE = 16
HIDDEN_SIZE = 32
BRANCH_RANK = 2


class PatchEncoder(nn.Module):
    """Averages the features of the patches of a signal, an image or a volume."""

    def __init__(self, *patch_shape: int) -> None:
        super().__init__()
        self.patch_shape = patch_shape
        self.features = nn.Linear(math.prod(patch_shape), HIDDEN_SIZE)
        self.output = nn.Linear(HIDDEN_SIZE, EMBEDDING_SIZE)

    def forward(self, inputs: Tensor) -> Tensor:
        for axis, size in enumerate(self.patch_shape, start=1):
            inputs = inputs.unfold(axis, size, size)
        patches = inputs.reshape(len(inputs), -1, self.features.in_features)
        embeddings: Tensor = self.output(self.features(patches).relu().mean(1))
        return embeddings


class SlideEncoder(nn.Module):
    """Pools the features of a slide's tiles with learned attention."""

    def __init__(self, tile_size: int) -> None:
        super().__init__()
        self.features = nn.Linear(tile_size, HIDDEN_SIZE)
        self.attention = nn.Linear(HIDDEN_SIZE, 1, bias=False)
        self.output = nn.Linear(HIDDEN_SIZE, EMBEDDING_SIZE)

    def forward(self, tiles: Tensor) -> Tensor:
        features = self.features(tiles.flatten(2)).relu()
        embeddings: Tensor = self.output((self.attention(features).softmax(1) * features).sum(1))
        return embeddings


class TextEncoder(nn.Module):
    """Encodes the token frequencies of a report. 128 tokens are too few for a token table."""

    def __init__(self, embedding_size: int = EMBEDDING_SIZE) -> None:
        super().__init__()
        self.output = nn.Linear(VOCABULARY_SIZE, embedding_size)

    def forward(self, tokens: Tensor) -> Tensor:
        counts = torch.zeros(len(tokens), VOCABULARY_SIZE)
        counts = counts.scatter_add(1, tokens.long(), torch.ones(tokens.shape))
        embeddings: Tensor = self.output(counts.log1p())
        return embeddings


class FusionModel(nn.Module):
    """Maps the modalities that a site has to the logits of the tasks that they permit."""

    def __init__(
        self,
        encoders: Mapping[str, nn.Module],
        task_modalities: Mapping[str, Sequence[str]],
        output_count: int = 1,
    ) -> None:
        super().__init__()
        self.task_modalities = task_modalities
        self.encoders = nn.ModuleDict(encoders)
        # One projection per modality, summed, equals one layer over the concatenated embeddings,
        # but each modality's weights are a tensor of their own and can form a block.
        self.projections = nn.ModuleDict(
            {name: nn.Linear(EMBEDDING_SIZE, HIDDEN_SIZE) for name in encoders}
        )
        self.fusion = nn.Sequential(nn.ReLU(), nn.Linear(HIDDEN_SIZE, HIDDEN_SIZE))
        self.heads = nn.ModuleDict(
            {task: nn.Linear(HIDDEN_SIZE, output_count) for task in task_modalities}
        )

    def forward(self, inputs: Mapping[str, Tensor]) -> dict[str, Tensor]:
        hidden = self.project_inputs(inputs)
        features = hidden + self.fusion(hidden)
        return {
            task: self.heads[task](features)
            for task, modalities in self.task_modalities.items()
            if inputs.keys() >= set(modalities)
        }

    def project_inputs(self, inputs: Mapping[str, Tensor]) -> Tensor:
        projected = [self.projections[name](self.encoders[name](inputs[name])) for name in inputs]
        return torch.stack(projected).sum(0)

    def describe_blocks(self) -> list[BlockConfig]:
        blocks = [BlockConfig(name="fusion", tensors=("fusion.*",))]
        for name in self.encoders:
            blocks += [describe_block(kind, name, [name]) for kind in ("encoder", "projection")]
        return blocks + [describe_block("head", *item) for item in self.task_modalities.items()]


def describe_block(kind: str, name: str, modalities: Sequence[str]) -> BlockConfig:
    """Return the block of entry `name` in the model's module dictionary of that `kind`."""
    return BlockConfig(
        name=f"{kind}.{name}", tensors=(f"{kind}s.{name}.*",), modalities=tuple(modalities)
    )


def create_encoders() -> dict[str, nn.Module]:
    return {
        "report": TextEncoder(),
        "xray": PatchEncoder(4, 4),
        "ecg": PatchEncoder(16),
        "mri": PatchEncoder(3, 3, 3),
        "pathology": SlideEncoder(4 * 4),
    }


class ReferenceModel(FusionModel):
    """Adds a low-rank branch from the report to the trunk, which only pathology sites train.

    The other sites dominate the report encoder, which therefore ignores what only the
    prognosis task needs. See journal/cross-modal-gap.md.
    """

    def __init__(self, branch_rank: int = BRANCH_RANK) -> None:
        super().__init__(create_encoders(), TASK_MODALITIES)
        self.branch = nn.Sequential(TextEncoder(branch_rank), nn.Linear(branch_rank, HIDDEN_SIZE))

    def project_inputs(self, inputs: Mapping[str, Tensor]) -> Tensor:
        hidden = super().project_inputs(inputs)
        return hidden + self.branch(inputs["report"]) if "pathology" in inputs else hidden

    def describe_blocks(self) -> list[BlockConfig]:
        modalities = TASK_MODALITIES["prognosis"]
        branch = BlockConfig(name="branch.report", tensors=("branch.*",), modalities=modalities)
        return [*super().describe_blocks(), branch]
