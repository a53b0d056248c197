"""The directory of one fault run, which every machine that takes part has a copy of."""

from collections.abc import Mapping
from pathlib import Path

from safetensors.numpy import save_file

from blockfed.model.record import Record
from blockfed.operator.operator import Operator
from blockfed.storage.files import create_directory
from blockfed.storage.records import read_record, write_record
from blockfed.testing.history import Probe, Violation, check_history
from blockfed.testing.history.events import OBSERVER
from blockfed.testing.record import read_events

ENROLLMENT_TIMEOUT_SECONDS = 180


class Plan(Record):
    seed: int = 0
    probe: Probe = Probe(chunk_bytes=65536)
    round_seconds: float = 1
    is_extended: bool = False  # sites also exit, evaluate, and send buffer-only contributions
    retained_version_count: int = 60  # the observer must never fall further behind
    call_timeout_seconds: float = 180  # a site reports a call that takes longer as a hang


class RunDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.config_path = self.path / "federation.toml"
        self.model_path = self.path / "model.safetensors"
        self.record_directory = self.path / "record"
        self.sites_directory = self.path / "sites"
        self.exit_path = self.path / "exit"  # while it exists, each site exits once it is accepted

    def write_plan(self, plan: Plan, **sections: Mapping[str, object]) -> None:
        """Write `plan`, the model and the configuration, with further keys from `sections`."""
        create_directory(self.record_directory)
        write_record(self.path / "plan.json", plan)
        save_file(plan.probe.create_initial_tensors(), self.model_path)
        defaults: dict[str, Mapping[str, object]] = {
            "rounds": {"duration_seconds": plan.round_seconds},
            "cluster": {"batch_size": 3, "batch_delay_seconds": min(plan.round_seconds / 10, 2)},
            "retention": {"recent_versions": plan.retained_version_count},
        }
        tables = {name: {**values, **sections.get(name, {})} for name, values in defaults.items()}
        self.config_path.write_text(plan.probe.format_config(**tables))

    def read_plan(self) -> Plan:
        return read_record(self.path / "plan.json", Plan)

    def enroll_sites(self, operator: Operator) -> None:
        probe = self.read_plan().probe
        sites = {name: probe.get_modalities(name) for name in (*probe.site_names, OBSERVER)}
        operator.enroll_sites(sites, self.sites_directory, timeout=ENROLLMENT_TIMEOUT_SECONDS)

    def get_stop_path(self, site: str) -> Path:
        """Return the file whose existence asks `site` to finish its update and exit."""
        return self.sites_directory / site / "stop"

    def check_record(self) -> list[Violation]:
        return check_history(self.read_plan().probe, read_events(self.record_directory))
