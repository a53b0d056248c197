"""Repeats the publications and signatures of code that followed a backup."""

from collections.abc import Mapping
from pathlib import Path

from blockfed.bundles.bundle import Bundle, BundleError
from blockfed.model.ledger import Action
from blockfed.protocol.code.endpoints import SignatureAddition
from blockfed.protocol.code.records import PUBLISH_COMMAND, SIGN_COMMAND, PublishedBundle
from blockfed.protocol.errors import RequestError
from blockfed.server.coordinator.records import CODE_PREFIX, ClusterState
from blockfed.server.coordinator.rules import code_bundles
from blockfed.server.coordinator.state.code_archives import join_archive, list_part_keys
from blockfed.server.replica.etcd_copies import read_prefix_copy

CODE_COMMANDS = (PUBLISH_COMMAND, SIGN_COMMAND)


class CodeReplay:
    def __init__(self, backup_values: Mapping[str, str], survivor_directory: Path | None) -> None:
        self._values = {k: v for k, v in backup_values.items() if k.startswith(CODE_PREFIX)}
        survivor_values = survivor_directory and read_prefix_copy(survivor_directory, CODE_PREFIX)
        self._sources = [survivor_values or {}, dict(self._values)]

    def apply_action(self, state: ClusterState, action: Action) -> ClusterState | None:
        """Return None if neither the backup nor the survivor has the action's bundle."""
        try:
            if action.command == SIGN_COMMAND:
                addition = SignatureAddition.model_validate(action.arguments)
                return code_bundles.add_signatures(state, addition.digest, addition.signatures)
            bundle = PublishedBundle.model_validate(action.arguments)
            if code_bundles.find_bundle(state, bundle.digest) or self._copy_archive(bundle):
                return code_bundles.publish_bundle(state, bundle)
        except RequestError:
            pass
        return None

    def select_values(self, state: ClusterState) -> dict[str, str]:
        """Return etcd's values for the bundles that `state` lists, by key."""
        keys = (key for bundle in state.code_bundles for key in list_part_keys(bundle))
        return {key: self._values[key] for key in keys}

    def _copy_archive(self, bundle: PublishedBundle) -> bool:
        for values in self._sources:
            try:
                Bundle.decode_archive(join_archive(bundle, values), bundle.digest)
            except BundleError:
                continue
            self._values |= {key: values[key] for key in list_part_keys(bundle)}
            return True
        return False
