"""Checks a run against docs/pytorch.md and docs/continuous.md, without importing blockfed.

The evidence is the versions, the ledgers' shares, the private files and the jobs' own phase logs.
Usage, for a finished run: python -m benchmarks.interrupted_jobs.oracle DIRECTORY
"""

import json
import re
import sys
import zlib
from collections import Counter
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

SITE_COUNT, JOB_STEP_COUNT, ROUND_STEP_COUNT = 12, 48, 8
BLOCKS = ("local", "common", "rare", "held")
TOLERANCE = 1e-5
EXPECTED_ERRORS = re.compile("ZeroDivisionError|SIGTERMException|gloo")  # gloo: a rank has exited
# This error quotes Gloo's, which is a timeout if the other rank's process has not ended.
PEER_EXIT_ERROR = "another rank has left the loop"
CLOSED_CONNECTION = re.compile("gloo.*Connection (?:closed|reset) by peer")
# The header of an ignored KeyboardInterrupt whose traceback has no frame of blockfed. Python prints
# an empty source line for a function that had not yet started.
IGNORED_INTERRUPT = re.compile(
    r"^Exception ignored.*\n(?=(?:(?!.*/blockfed/)(?:\[rank.\]: )?(?:Traceback.*| .*|)\n)*"
    r"(?:\[rank.\]: )?KeyboardInterrupt)",
    re.M,
)


class JobHistory:
    def __init__(self, path):
        vars(self).update(json.loads(path.read_text()), path=path)
        texts = [path.with_suffix(f".events{x}").read_text() for x in sorted(self.exit_codes)]
        self.logs = [[(x, int(n)) for x, n in map(str.split, t.splitlines())] for t in texts]
        self.last_phases = [log[-1][0] if log else "start" for log in self.logs]
        self.valid_steps = self.list_steps("boundary")
        if self.loop == "rounds":  # before a round's first `finish_step`, a step ends in a boundary
            self.valid_steps |= {x for x in self.list_steps("step") if x % ROUND_STEP_COUNT == 0}
        self.finished_steps = self.list_steps("finished")
        unsafe_phases = {"step"} | ({"swap"} if self.validation != "copy" else set())
        self.is_at_boundary = unsafe_phases.isdisjoint(self.last_phases)
        self.has_lost_shard = (  # a signal to one rank instead ends all at one boundary
            self.strategy == "fsdp" and len(self.ending_ranks) == 1 and not self.is_signalled
        )
        self.is_at_boundary &= not self.has_lost_shard
        self.is_interrupted = self.is_signalled or any(self.exit_codes.values())

    def __str__(self):
        fields = self.loop, self.strategy, self.ending, self.ending_ranks, self.validation
        return f"job {self.path.stem} {fields} ended in {self.last_phases}"

    def list_steps(self, phase):
        return {step for name, step in self.logs[0] if name == phase}

    def list_required_steps(self):
        """Return the shared steps that the documented rules keep."""
        submitted_count = max(self.list_steps("submitted"), default=0)
        is_shared_exit = self.ending == "exit" and len(self.ending_ranks) == len(self.logs)
        is_orderly = self.is_signalled or (is_shared_exit and self.loop != "rounds")
        if not self.is_interrupted or (is_orderly and self.is_at_boundary):
            return self.finished_steps
        return {step for step in self.finished_steps if step < submitted_count}


def is_expected_error(job, rank, line):
    if PEER_EXIT_ERROR not in line:
        return bool(EXPECTED_ERRORS.search(line))
    is_waiting = job.has_lost_shard and rank not in job.ending_ranks
    return is_waiting and bool(CLOSED_CONNECTION.search(line))


def check_process(job):
    if codes := set(job.exit_codes.values()) - {0, 1, 3, 143, -2, -15}:
        yield "hang or crash", f"{job}: {codes=}"
    for rank in job.exit_codes:
        output = job.path.with_suffix(f".output{rank}").read_text()
        if job.ending == "SIGINT" and job.repeat_delays:  # the second may reach any exit handler
            output = IGNORED_INTERRUPT.sub("", output, count=1)
        for line in re.findall(r"^(?:\[rank.\]: )?[\w.]*(?:Error|Exception)\b.*", output, re.M):
            if not is_expected_error(job, int(rank), line):
                yield "unexpected error", f"{job}: {line[:250]}"


def compute_checksum(arrays):
    return zlib.crc32(b"".join(arrays[name].tobytes() for name in sorted(arrays)))


def build_initial_block(block, step_capacity):
    zeros = np.zeros((2, SITE_COUNT, step_capacity), np.float32)
    return {f"{block}.first": zeros, f"{block}.second": zeros, f"{block}.running_mean": zeros[0]}


def check_private_files(jobs):
    """Each job's file must be the previous one plus a prefix of that job's whole steps."""
    previous = build_initial_block("local", jobs[0].step_capacity)
    for job in jobs:
        if any(log[:1] != [("restored", compute_checksum(previous))] for log in job.logs):
            yield "private block not restored", str(job)
        path = job.path.with_suffix(".private")
        tensors = load_file(path) if path.exists() else previous
        count = int(((tensors["local.first"] - previous["local.first"])[0] > 0.5).sum())
        steps = np.zeros((SITE_COUNT, job.step_capacity))
        steps[job.site, sorted(job.valid_steps)[:count]] = 1
        expected = {name: values + steps for name, values in previous.items()}
        expected["local.running_mean"] = np.where(steps, 1, previous["local.running_mean"])
        if names := [x for x in expected if not np.allclose(tensors[x], expected[x], TOLERANCE)]:
            yield "wrong private value", f"{job}: {names}"
        required = job.finished_steps if job.is_at_boundary else job.list_required_steps()
        required_count = max(len(required), job.confirmed_count, int(bool(job.finished_steps)))
        if count < required_count:
            yield "lost private steps", f"{job}: {count=} {required_count=} {job.confirmed_count=}"
        previous = tensors


def check_versions(directory, jobs, counted_steps):
    """A step counts once, in all its elements, with its site's share times a power of 1/2."""
    rows = json.loads((directory / "contributions.json").read_text())
    shares = {(x["version"], x["block"], x["site"]): x["share"] for x in rows}
    versions = map(load_file, sorted((directory / "versions").iterdir()))
    previous = next(versions)
    for number, version in enumerate(versions, 1):
        for block, counted in counted_steps.items():
            names, buffer = (f"{block}.first", f"{block}.second"), f"{block}.running_mean"
            deltas = np.concatenate([version[name] - previous[name] for name in names])
            for site, step in np.argwhere(deltas.any(axis=0)).tolist():
                job = jobs[site][step // JOB_STEP_COUNT]
                share = shares.get((number, block, f"site-{site}")) or np.nan
                factors = deltas[:, site, step] / share
                is_power = np.isclose(factors, 0.5 ** np.arange(24)[:, None], TOLERANCE, 0)
                is_new = (site, step) not in counted
                if not (is_new and step in job.valid_steps and is_power.all(axis=1).any()):
                    yield "wrong parameter", f"{job}: {number=} {block} {step=} {is_new=} {factors}"
                counted.add((site, step))
            values = version[buffer]
            if not 0 <= values.min() <= values.max() <= 1 + TOLERANCE:
                yield "wrong buffer", f"{number=} {block} is outside [0, 1]"
            for site, step in np.argwhere((values != 0) & (previous[buffer] == 0)).tolist():
                if step not in (job := jobs[site][step // JOB_STEP_COUNT]).valid_steps:
                    yield "wrong buffer", f"{job}: {number=} {block} {step=}"
        previous = version


def check_run(directory):
    paths = (sorted(directory.glob(f"jobs/{site:02}-*.json")) for site in range(SITE_COUNT))
    jobs = [list(map(JobHistory, site_paths)) for site_paths in paths]
    counted_steps, totals, violations = {x: set() for x in BLOCKS[1:]}, Counter(), Counter()

    def report_violations(results):
        for kind, message in results:
            violations[kind] += 1
            if violations[kind] <= 25:
                print(f"{kind}: {message}")

    report_violations(check_versions(directory, jobs, counted_steps))
    for site_jobs in jobs:
        report_violations(check_private_files(site_jobs))
        for job in site_jobs:
            report_violations(check_process(job))
            required = {(job.site, step) for step in job.list_required_steps()}
            required |= {(job.site, x) for x in job.valid_steps} & counted_steps["common"]
            for block in ("common", "held"):  # other sites may displace held steps of "rare"
                if lost := sorted(step for _, step in required - counted_steps[block]):
                    report_violations([(f"lost {block} steps", f"{job}: {lost}")])
            if job.is_interrupted:
                totals.update(["interrupted", str(job.ending), f"{job.loop} {job.strategy}"])
                totals.update([f"validation {job.validation}", f"phase {job.last_phases[0]}"])
    print(dict(sorted(totals.items())))
    print("counted steps:", {block: len(steps) for block, steps in counted_steps.items()})
    print("violations:", dict(violations))
    return not violations


if __name__ == "__main__":
    sys.exit(not check_run(Path(sys.argv[1])))
