"""Token streams of 14 sites, each from the Python sources of one installed package."""

import argparse
import importlib.util
from pathlib import Path

import torch
from tokenizers import ByteLevelBPETokenizer

PACKAGE_NAMES = (
    "torch", "transformers", "sympy", "scipy", "sklearn", "numpy", "networkx",
    "mypy", "pygments", "torchmetrics", "torchao", "peft", "huggingface_hub", "mpmath",
)  # fmt: skip
VOCABULARY_SIZE = 2048
FILE_BYTES = range(1 << 10, 200 << 10)  # larger files are mostly generated
MAX_FILE_COUNT = 400
HELD_OUT_INTERVAL = 8  # every eighth file of a site


def read_sources(package_name: str) -> list[str]:
    directory = Path(importlib.util.find_spec(package_name).submodule_search_locations[0])
    paths = [path for path in sorted(directory.rglob("*.py")) if path.stat().st_size in FILE_BYTES]
    return [path.read_text(errors="replace") for path in paths[:: 1 + len(paths) // MAX_FILE_COUNT]]


def build_corpus() -> list[dict[str, torch.Tensor]]:
    """Return each site's `train` and `held_out` tokens. No file is in both."""
    packages = [read_sources(name) for name in PACKAGE_NAMES]
    tokenizer = ByteLevelBPETokenizer()
    sample = [text for texts in packages for text in texts[1::HELD_OUT_INTERVAL]]
    tokenizer.train_from_iterator(sample, VOCABULARY_SIZE, show_progress=False)

    def encode_texts(texts: list[str]) -> torch.Tensor:
        return torch.cat(
            [torch.tensor(item.ids, dtype=torch.int16) for item in tokenizer.encode_batch(texts)]
        )

    sites = []
    for texts in packages:
        held_out = texts[::HELD_OUT_INTERVAL]
        del texts[::HELD_OUT_INTERVAL]
        sites.append({"train": encode_texts(texts), "held_out": encode_texts(held_out)})
    return sites


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    output_path, sites = parser.parse_args().output_path, build_corpus()
    torch.save(sites, output_path)
    for name, site in zip(PACKAGE_NAMES, sites, strict=True):
        print(f"{name}: {len(site['train'])} training tokens, {len(site['held_out'])} held out")


if __name__ == "__main__":
    main()
