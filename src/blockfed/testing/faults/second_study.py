"""A further study in a fault run, which the same site directories train with their own record."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager

from blockfed.model.operator_access import DEFAULT_STUDY_NAME
from blockfed.site.privacy.policy import POLICY_FILE_NAME, write_default_policy
from blockfed.storage.files import create_directory
from blockfed.testing.cluster import LocalCluster
from blockfed.testing.faults.experiment import RECOVERY_TIMEOUT_SECONDS, Experiment
from blockfed.testing.faults.load import Load
from blockfed.testing.faults.plan import RunDirectory

STUDY_NAME = "second"


@contextmanager
def run_second_study(
    default: RunDirectory,
    cluster: LocalCluster,
    on_start: Callable[[str, int], None] | None,
    sections: Mapping[str, Mapping[str, object]],
) -> Iterator[Experiment | None]:
    if not (plan := default.read_plan()).has_second_study:
        yield None
        return
    run_directory = RunDirectory(default.path / STUDY_NAME)
    run_directory.write_plan(plan.replace(seed=plan.seed + 1, study_name=STUDY_NAME), **sections)
    operator = cluster.create_study(STUDY_NAME, run_directory.config_path, run_directory.model_path)
    sites = {name: plan.probe.get_modalities(name) for name in plan.actor_names}
    operator.enroll_sites(sites, default.sites_directory, timeout=RECOVERY_TIMEOUT_SECONDS)
    for name in sites:
        create_directory(run_directory.sites_directory / name)
        write_default_policy(directory := default.sites_directory / name)
        line = f'allowed_studies = ["{DEFAULT_STUDY_NAME}", "{STUDY_NAME}"]\n'
        (path := directory / POLICY_FILE_NAME).write_text(line + path.read_text())
    with Load(run_directory, plan.actor_names, on_start) as load:
        yield Experiment(run_directory, cluster, load)
