"""A site's charges to its differential-privacy budget, of which the cluster keeps a copy."""

from typing import Annotated, Self

from pydantic import Field, StringConstraints

from blockfed.model.record import OMIT_IF_EMPTY, Count, Digest, PositiveNumber, Record
from blockfed.protocol.rpc import Call, Role
from blockfed.protocol.sites import MAX_STEP_COUNT

PAGE_JOB_COUNT = 2048  # in one request or etcd value
MAX_JOB_COUNT = 16 * PAGE_JOB_COUNT

JobId = Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{16}$")]


class Mechanism(Record):
    """A Poisson-subsampled Gaussian mechanism."""

    noise_multiplier: PositiveNumber
    sample_rate: Annotated[float, Field(gt=0, lt=1)]


class Charge(Record):
    mechanism: Mechanism
    step_count: Annotated[Count, Field(ge=1, le=MAX_STEP_COUNT)]
    tag: Annotated[Digest | None, OMIT_IF_EMPTY] = None  # the site's HMAC, in the cluster's copy


class Charges(Record):
    """Each job only raises its own count, so diverged copies merge without loss."""

    jobs: dict[JobId, Charge] = {}

    def get_step_count(self, job_id: str) -> int:
        return self.jobs[job_id].step_count if job_id in self.jobs else 0

    def merge_charges(self, other: "Charges") -> Self:
        """An equal step count takes the tag of `other`, so that a site can replace its key."""
        newer_jobs = {
            job_id: charge
            for job_id, charge in other.jobs.items()
            if charge.step_count >= self.get_step_count(job_id)
        }
        # A known job keeps its mechanism, so that no merge can lower epsilon.
        for job_id in newer_jobs.keys() & self.jobs.keys():
            newer_jobs[job_id] = newer_jobs[job_id].replace(mechanism=self.jobs[job_id].mechanism)
        return self.replace(jobs=self.jobs | newer_jobs)


# Served by the coordinator. The reply is the stored result of the merge.
MERGE_CHARGES = Call("/v1/budget/merge", {Role.SITE}, Charges, Charges)
