"""Writes a version and its documentation as one signed directory."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from pydantic_core import to_json

from blockfed.client.progress import ProgressCallback
from blockfed.errors import ConfigurationError
from blockfed.model.schema import TensorKind
from blockfed.operator.model_card import ModelCard
from blockfed.operator.operator import Operator
from blockfed.operator.pooled_results import render_plots
from blockfed.protocol.versioning import RELEASE
from blockfed.security.signed_release import ReleaseIdentity, SignedRelease, sign_release
from blockfed.storage.files import create_directory, sync_directory, write_file_durably
from blockfed.storage.temporary_directory import create_temporary_directory

WEIGHTS_FILE_NAME = "model.safetensors"


def write_release(
    operator: Operator,
    output_directory: str | Path,
    number: int | None = None,
    has_site_names: bool = False,
    timeout: float | None = None,
    on_progress: ProgressCallback | None = None,
) -> SignedRelease:
    """Release a retained version, by default the latest. The directory appears complete."""
    output_directory = Path(output_directory).resolve()
    if output_directory.exists() and (
        output_directory.is_file() or any(output_directory.iterdir())
    ):
        raise ConfigurationError(f"{output_directory} exists and is not an empty directory")
    with operator.open_default_study() as session:
        authority = session.load_authority()
    card = operator.build_model_card(number, has_site_names=has_site_names, timeout=timeout)
    manifest = operator.get_record(card.number, timeout).manifest
    documents = {
        "model-card.json": card,
        "lineage.json": {
            "digest": card.digest,
            "parent_digest": manifest.parent_digest,
            "ledger_digest": manifest.ledger_digest,
            "ranges": card.lineage,
            "lost_versions": card.lost_versions,
            "hyperparameters": card.hyperparameters,
            "blocks": card.blocks,
        },
        "code.json": card.scripts,
        "privacy.json": _describe_privacy(operator, card, timeout),
    }
    files = {name: to_json(value, indent=2) + b"\n" for name, value in documents.items()}
    files["model-card.md"] = card.render_markdown().encode()
    if card.pooled_results:
        files["plots.svg"] = render_plots({card.number: card.pooled_results}).encode()
    identity = ReleaseIdentity(
        federation=card.federation,
        study=operator.study_name,
        version_number=card.number,
        digest=card.digest,
        names=tuple(card.names),
        released_at=datetime.now(UTC).isoformat(timespec="seconds"),
        blockfed_release=RELEASE,
    )
    with create_temporary_directory(create_directory(output_directory.parent)) as parent:
        directory = create_directory(parent / "release")
        operator.export_version(
            directory / WEIGHTS_FILE_NAME, card.number, timeout=timeout, on_progress=on_progress
        )
        for name, content in files.items():
            write_file_durably(directory / name, content)
        release = sign_release(directory, identity, authority)
        directory.replace(output_directory)
    sync_directory(output_directory.parent)
    return release


def _describe_privacy(operator: Operator, card: ModelCard, timeout: float | None) -> dict[str, Any]:
    status, schema = operator.get_status(timeout), operator.fetch_layout(timeout).schema
    return {
        "scope": (
            "The settings are those at the time of the release, and site_min_examples held in the "
            "whole lineage. Each site's own policy, which includes differential privacy, is not "
            "known to the servers."
        ),
        "secure_aggregation": bool(status.mask_nodes),
        "private_blocks": [block.name for block in schema.blocks if block.private],
        "trained_lookup_tables": [
            name
            for name in schema.lookup_tables
            if (tensor := schema.tensors[name]).kind is not TensorKind.CONSTANT
            and tensor.block in card.blocks
        ],
        "blocks": {
            block.name: {
                "min_contributors": status.settings.get_min_contributors(block),
                "min_examples": summary.min_examples,
                "site_min_examples": summary.site_min_examples,
            }
            for block in schema.blocks
            if (summary := card.blocks.get(block.name))
        },
    }
