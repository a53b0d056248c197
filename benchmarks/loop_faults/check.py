"""Checks that no step counts twice, and that SIGKILL or a documented rule explains each lost one.

Only the versions, the ledgers, the faults, the sites' actions and their modules' values are
evidence. Warnings are not.
"""

import json
import math
import sys
import tomllib
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

from benchmarks.loop_faults.site_jobs import (
    BFLOAT16_SITES,
    MODALITIES,
    RARE_SITE_COUNT,
    SITE_COUNT,
    build_example_counts,
)

MAX_STALENESS = 8
FAULT_DELAY_SECONDS = 0.5  # from the time of a partition in the log until it is in effect
NO_STEP = {"limited": ()}  # SIGKILL came before the step's event


class Run:
    def __init__(self, directory):
        self.faults = json.loads((directory / "faults.json").read_text())
        rows = json.loads((directory / "contributions.json").read_text())
        paths = sorted((directory / "versions").iterdir(), key=lambda path: int(path.stem))
        self.versions = list(map(load_file, paths))
        config = tomllib.loads((directory / "federation.toml").read_text())
        self.max_epochs = config.get("training", {}).get("max_local_epochs", math.inf)
        self.round_seconds = config["rounds"]["duration_seconds"]
        self.rollbacks = {x["number"] for x in self.faults if x["kind"] == "rollback"}
        self.extensions = {x["number"] for x in self.faults if x["kind"] == "extend"}
        self.shares = {(x["version"], x["block"], x["site"]): x["share"] for x in rows}
        self.commits = {x["update_id"]: x["version"] for x in rows}

    def count_rounds(self, first, last):
        return last - first - sum(first < number <= last for number in self.extensions)

    def has_rollback(self, first, last):
        return any(first < number <= last for number in self.rollbacks)

    def has_fault(self, kind, site, start_time, end_time):
        return any(
            x["time"] <= end_time and start_time <= x["end_time"]
            for x in self.faults
            if x["kind"] == kind and x.get("site", site) == site
        )


class BlockHistory:
    """One site's training of one block."""

    def __init__(self, run, index, modality, events):
        self.run, self.index, self.modality, self.events = run, index, modality, events
        self.site, self.block = f"site-{index}", f"{modality}_encoder"
        self.steps = {x["step"]: x for x in events if x["type"] == "step"}
        self.updates = [x for x in events if x["type"] == "update"]
        self.last_sightings = {  # by step, the last step after which the module held it
            step: event for event in self.steps.values() for step in event["in_module"][modality]
        }
        self.counted_versions = {}  # by step; set by `count_factors`

    def count_factors(self, violations):
        """Return how much of each step has counted."""
        factors, versions, name = defaultdict(float), self.run.versions, f"{self.modality}.weight"
        for number in set(range(1, len(versions))) - self.run.rollbacks:
            delta = (versions[number][name] - versions[number - 1][name])[self.index].astype(float)
            share = self.run.shares.get((number, self.block, self.site)) or math.nan
            for step in map(int, np.flatnonzero(delta)):
                factor = delta[step] / share
                is_valid = 0 < factor < 1.001 and abs(math.remainder(math.log2(factor), 1)) < 0.01
                is_limited = step in self.steps and self.block in self.steps[step]["limited"]
                if step in factors or is_limited or not is_valid:
                    violations.append(f"{self.site} {self.block} {step=} {number=} {factor=}")
                factors[step] += factor
                self.counted_versions[step] = number
        return factors

    def explain_loss(self, step):
        event = self.steps[step]
        if self.block in event["limited"]:
            return self.explain_limit(event)
        if self.block in event["frozen"]:
            return self.explain_freeze(event)
        offers = [x for x in self.updates if step in x["steps"].get(self.modality, ())]
        if any(self.has_counted(x) for x in offers):
            return None
        last = offers[-1] if offers else event  # the step's last known location
        later_updates = [x for x in self.updates if x["time"] > last["time"]]
        if not later_updates:
            number = self.run.commits.get(last["id"]) if offers else None
            is_held = number and self.is_unchanged(number - 1, number)
            return "held in the last update" if is_held else None
        following = later_updates[0]
        sighting = self.last_sightings.get(step, event)
        start_time = max(last["time"], sighting["time"])
        next_steps = (x for x in self.steps.values() if x["time"] > start_time)
        end_time = next(next_steps, following)["time"]  # the module no longer held it then
        between = [x for x in self.events if start_time < x["time"] < end_time]
        if any(x["type"] == "SIGKILL" for x in between):
            return "SIGKILL"
        for other in () if offers else between:
            if other["type"] == "start":
                break
            if other["type"] == "exception" and other["base"] == event["base"]:
                return "an exception before the next snapshot or merge"
        is_rolled_back = self.run.has_fault("rollback", self.site, last["time"], following["time"])
        if is_rolled_back or self.run.has_rollback(last["base"], following["base"]):
            return "a rollback"
        if self.run.count_rounds(last["base"], following["base"]) > MAX_STALENESS + 1:
            return "too many versions behind"
        previous = [x for x in self.updates if x["time"] <= last["time"]][-2 if offers else -1 :]
        times = previous[0]["time"] if previous else 0, following["time"]
        for kind in ("freeze", "remove_modality") if self.modality == "pathology" else ():
            if self.run.has_fault(kind, self.site, *times):
                return kind
        is_pending = previous and previous[-1]["base"] == last["base"]
        if is_pending and previous[-1]["id"] not in self.run.commits:
            return self.explain_refusal(previous[-1], following, times)
        if not offers and is_pending and self.has_joined_offer(sighting, previous[-1]):
            offers = previous[-1:]
        return self.explain_hold(offers[-1], following) if offers else None

    def has_counted(self, update):
        number = self.run.commits.get(update["id"])
        return bool(self.run.shares.get((number, self.block, self.site)))

    def has_joined_offer(self, sighting, offer):
        """Return whether a merge has kept a later step together with the held steps of `offer`."""
        steps = set(offer["steps"].get(self.modality, ()))
        is_kept = steps and steps <= set(sighting["in_module"][self.modality])
        return is_kept and sighting["base"] > offer["base"] and not self.has_counted(offer)

    def explain_limit(self, event):
        """The uncounted steps that the module holds must reach the limit of that moment."""
        steps = {
            step
            for step in event["in_module"][self.modality]
            if self.counted_versions.get(step, math.inf) > event["base"]
            if step < event["step"] and self.block not in self.steps.get(step, NO_STEP)["limited"]
        }
        earlier = [x for x in self.events if x["time"] < event["time"]]
        updates = [x for x in earlier if x["type"] == "update"]
        start = [x for x in earlier if x["type"] == "start"][-1]
        is_pending = updates and self.run.commits.get(updates[-1]["id"], math.inf) > event["base"]
        step_limit = is_pending and start.get("step_limit")
        if step_limit and self.count_later_steps(updates[-1], event) >= 2 * step_limit:
            return "beyond steps_per_round"
        offers = (x for x in updates if steps.intersection(x["steps"].get(self.modality, ())))
        first_base = next(offers, event)["base"]
        round_count = 1 + self.run.count_rounds(first_base, event["base"])
        if start["loop"] == "continuous":
            round_count += self.count_missed_rounds(start, event)
        limit = round_count * self.run.max_epochs * build_example_counts(self.index)[self.modality]
        return "beyond max_local_epochs" if len(steps) >= limit else None

    def count_later_steps(self, update, event):
        """Return the steps between `update` and `event` that the module holds, in any block."""
        return len(
            {
                step
                for modality, steps in event["in_module"].items()
                for step in steps
                if max(sum(update["steps"].values(), [-1])) < step < event["step"]
                if f"{modality}_encoder" not in self.steps.get(step, NO_STEP)["limited"]
            }
        )

    def count_missed_rounds(self, start, event):
        """Return a lower bound. While the sites are cut off, no reply can move their deadline."""
        for fault in self.run.faults:
            is_cut_off = fault["time"] < event["time"] < fault["end_time"]
            if fault["kind"] == "cut_sites" and is_cut_off:
                previous = self.steps.get(event["step"] - 1, start)  # its end set the limit
                steps = [x for x in self.steps.values() if start["time"] < x["time"]]
                merged_at = next(x["time"] for x in steps if x["base"] == event["base"])
                seconds = previous["time"] - max(fault["time"] + FAULT_DELAY_SECONDS, merged_at)
                return min(max(0, int(seconds / self.run.round_seconds) - 1), MAX_STALENESS)
        return 0

    def explain_freeze(self, event):
        """A site learns of an unfreezing with its next version, so a freeze must span a fetch."""
        times = [  # the fetch of the step's base follows each of these
            x["time"]
            for x in self.events
            if x["time"] < event["time"]
            if x["type"] == "start" or (x["type"] == "update" and x["base"] < event["base"])
        ]
        is_frozen = self.run.has_fault("freeze", self.site, max(times), event["time"])
        return "freeze" if is_frozen and self.modality == "pathology" else None

    def explain_refusal(self, update, following, times):
        if self.run.has_fault("remove_modality", self.site, *times):
            return "refused for a removed modality"
        is_stale = self.run.count_rounds(update["base"], following["base"]) > MAX_STALENESS
        return "refused as stale" if is_stale else None

    def is_unchanged(self, first, last):
        name, versions = f"{self.modality}.weight", self.run.versions
        return np.array_equal(versions[first][name], versions[last][name])

    def explain_hold(self, offer, following):
        if not self.is_unchanged(offer["base"], following["base"]):
            return "held, and changed by other sites"
        # The block's progress is as old as the first update of its unbroken sequence of offers.
        first_base, steps = offer["base"], set(offer["steps"][self.modality])
        for other in reversed(self.updates[: self.updates.index(offer)]):
            if steps.intersection(other["steps"].get(self.modality, ())):
                first_base = other["base"]
        is_expired = self.run.count_rounds(first_base, following["base"]) > MAX_STALENESS
        return "held for over max_staleness rounds" if is_expired else None


def check_private_block(directory, index, events, violations):
    path = directory / "cluster" / "sites" / f"site-{index}" / "private.safetensors"
    values = load_file(path)["local.weight"][index] if index not in BFLOAT16_SITES else None
    is_killed = False  # the job of the event
    for event in reversed(events if values is not None else ()):
        is_killed = event["type"] == "SIGKILL" or (is_killed and event["type"] != "start")
        if event["type"] == "step" and values[event["step"]] != 1 and not is_killed:
            violations.append(f"site-{index}: private step {event['step']} is lost")


def check_run(directory):
    run, violations, totals = Run(directory), [], Counter()
    for index in range(SITE_COUNT):
        lines = (directory / f"site-{index}.jsonl").read_text().splitlines()
        events = sorted(map(json.loads, lines), key=lambda event: event["time"])
        totals.update(x["type"] for x in events if x["type"] not in ("log", "step"))
        is_signalled = False  # then a rank may find that the other has exited
        for event in events:
            is_signalled = event["type"][:3] == "SIG" or (is_signalled and event["type"] != "start")
            is_peer_error = is_signalled and "gloo" in event.get("error", "")
            if event["type"] in ("error", "hang") and not is_peer_error:
                violations.append(f"site-{index}: {event}")
        check_private_block(directory, index, events, violations)
        for modality in MODALITIES[: 1 + (index < RARE_SITE_COUNT)]:
            history = BlockHistory(run, index, modality, events)
            factors = history.count_factors(violations)
            totals.update(f"counted with factor {factor:.2f}" for factor in factors.values())
            causes = {x: history.explain_loss(x) for x in history.steps.keys() - factors.keys()}
            totals.update(f"not counted: {cause}" for cause in causes.values())
            if steps := sorted(step for step, cause in causes.items() if cause is None):
                violations.append(f"site-{index} {modality}: steps {steps} are lost")
    print(*violations[:40], *(f"{n:6} {key}" for key, n in sorted(totals.items())), sep="\n")
    print(dict(Counter(fault["kind"] for fault in run.faults)))
    print(f"{len(violations)} violations in {len(run.versions)} versions")
    return not violations


if __name__ == "__main__":
    sys.exit(not check_run(Path(sys.argv[1])))
