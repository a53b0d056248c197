"""Checks that a step counts once with its documented factor, or that a documented rule drops it.

Only the versions, the ledgers, the faults, the sites' actions and the values of their modules and
progress files are evidence. Warnings are not.
"""

import json
import math
import sys
import tomllib
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

import numpy as np
import safetensors.torch
from safetensors.numpy import load_file

from benchmarks.loop_faults.site_jobs import (
    MODALITIES,
    RARE_SITE_COUNT,
    SITE_COUNT,
    build_example_counts,
)

MAX_STALENESS = 8
FACTOR_TOLERANCE = 0.001  # relative; masking rounds the values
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
        self.update_ids = {(x["site"], x["base_version"]): x["update_id"] for x in rows}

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
                expected = self.compute_expected_factor(step, number)
                is_valid = math.isclose(factor, expected, rel_tol=FACTOR_TOLERANCE)
                is_limited = step in self.steps and self.block in self.steps[step]["limited"]
                if step in factors or is_limited or not is_valid:
                    details = f"{step=} {number=} {factor=} {expected=}"
                    violations.append(f"{self.site} {self.block} {details}")
                factors[step] += factor
                self.counted_versions[step] = number
        return factors

    def compute_expected_factor(self, step, number):
        """Each move to another base halves a step, unless the block is kept or has expired.

        Return NaN if version `number` has no update that holds `step`.
        """
        factor, is_in_first_job = 1, step in self.steps
        first = self.steps.get(step, {"time": 0, "base": math.inf})  # SIGTERM preceded its event
        base, offer = first["base"], None  # `offer` has the step as held progress
        for event in (x for x in self.events if x["time"] > first["time"]):
            is_in_first_job = is_in_first_job and event["type"] != "exit"
            # A later job's merge has no effect until that job offers or saves its result.
            is_merge = event["type"] == "merge" and is_in_first_job
            is_offer = event["type"] == "update" and step in event["steps"].get(self.modality, ())
            if not (is_merge or is_offer or self.is_saved(step, event)):
                continue
            # A job that starts during a pending update may merge the version that it entered with.
            if (is_merge or event["base"] > base) and not self.is_kept(event):
                is_expired = offer and self.is_expired(offer, event["base"])
                is_dropped = is_expired and not self.is_newest(first["base"], offer)
                factor, offer = 0 if is_dropped else factor / 2, None
            base, offer = event["base"], event if is_offer else offer
            if is_offer and self.run.commits.get(event["id"]) == number:
                return factor
        return math.nan

    def is_newest(self, step_base, offer):
        """`join_federation` carries the steps of an expired hold's last round, without a limit."""
        if self.run.max_epochs < math.inf:
            return False
        start = [x for x in self.events if x["type"] == "start" and x["time"] < offer["time"]][-1]
        return start["loop"] == "rounds" and step_base >= offer["base"]

    def is_saved(self, step, event):
        return event["type"] == "exit" and step in event["in_file"].get(self.modality, ())

    def is_kept(self, event):
        """Return whether the last update's held progress remains valid at the base of `event`."""
        index = sum(x["time"] < event["time"] for x in self.updates)
        if not 0 < index < len(self.updates):
            return False
        offer, following = self.updates[index - 1 : index + 1]
        is_repeated = self.has_common_steps(offer, following)  # otherwise its loss needs a cause
        return is_repeated and self.is_hold_valid(offer, self.find_first_base(offer), event["base"])

    def has_common_steps(self, update, other):
        steps = set(update["steps"].get(self.modality, ()))
        return not steps.isdisjoint(other["steps"].get(self.modality, ()))

    def is_hold_valid(self, offer, first_base, base):
        return (
            self.is_unchanged(offer["base"], base)
            and self.run.count_rounds(first_base, base) <= MAX_STALENESS
            and not self.run.has_rollback(first_base, base)
        )

    def is_expired(self, offer, base):
        return self.run.count_rounds(self.find_first_base(offer), base) > MAX_STALENESS

    def find_first_base(self, offer):
        """Held progress is as old as the first update of its unbroken sequence of offers."""
        first_base = self.updates[0]["base"]
        for previous, update in pairwise(self.updates[: self.updates.index(offer) + 1]):
            is_repeated = self.has_common_steps(previous, update)
            if not (is_repeated and self.is_hold_valid(previous, first_base, update["base"])):
                first_base = update["base"]
        return first_base

    def explain_loss(self, step):
        event = self.steps[step]
        if self.block in event["limited"]:
            return self.explain_limit(event)
        if self.block in event["frozen"]:
            return "freeze" if self.has_fault_at_fetch("freeze", event) else None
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
        # An update in the outbox survives SIGKILL, but the progress of its held blocks does not.
        is_in_outbox = offers and last["id"] not in self.run.commits
        for other in () if is_in_outbox else between:
            if other["type"] == "SIGKILL":
                return "SIGKILL after a held update" if offers else "SIGKILL before an update"
            if other["type"] in ("update", "exit") and not self.is_saved(step, other):
                break  # the step was already lost
        for other in () if offers else between:
            if other["type"] in ("update", "start"):
                break
            if other["type"] == "exception" and other["base"] == event["base"]:
                return "an exception before the next snapshot or merge"
        if self.has_later_rollback(last, following):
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
        return self.explain_hold(event, offers[-1], following) if offers else None

    def has_later_rollback(self, last, following):
        """The next base follows it, or it overlaps the fetch that ends with the round's status."""
        fetches = (x for x in self.events if x["type"] in ("start", "update"))
        fetch_time = max(x["time"] for x in fetches if x["time"] <= last["time"])
        return self.run.has_rollback(last["base"], following["base"]) or any(
            x["number"] > last["base"] and x["time"] <= following["time"]
            for x in self.run.faults
            if x["kind"] == "rollback" and fetch_time <= x["end_time"]
        )

    def has_counted(self, update):
        number = self.run.commits.get(update["id"])
        return bool(self.run.shares.get((number, self.block, self.site)))

    def has_joined_offer(self, sighting, offer):
        """Return whether a merge has kept a later step together with the held steps of `offer`."""
        steps = set(offer["steps"].get(self.modality, ()))
        is_kept = steps and steps <= set(sighting["in_module"][self.modality])
        is_valid = self.is_hold_valid(offer, self.find_first_base(offer), sighting["base"])
        is_merged = sighting["base"] > offer["base"] and not self.has_counted(offer)
        return is_kept and is_valid and is_merged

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

    def has_fault_at_fetch(self, kind, event):
        """A site learns of its end with the next version, so the fault must span a fetch."""
        times = [  # the fetch of the step's base follows each of these
            x["time"]
            for x in self.events
            if x["time"] < event["time"]
            if x["type"] == "start" or (x["type"] == "update" and x["base"] < event["base"])
        ]
        has_fault = self.run.has_fault(kind, self.site, max(times), event["time"])
        return has_fault and self.modality == "pathology"

    def explain_refusal(self, update, following, times):
        if self.run.has_fault("remove_modality", self.site, *times):
            return "refused for a removed modality"
        is_stale = self.run.count_rounds(update["base"], following["base"]) > MAX_STALENESS
        return "refused as stale" if is_stale else None

    def is_unchanged(self, first, last):
        name, versions = f"{self.modality}.weight", self.run.versions
        return np.array_equal(versions[first][name], versions[last][name])

    def explain_hold(self, event, offer, following):
        if not self.is_unchanged(offer["base"], following["base"]):
            return "held, and changed by other sites"
        starts = (x for x in self.events if x["type"] == "start")
        is_one_job = not any(event["time"] < x["time"] < following["time"] for x in starts)
        if is_one_job and self.is_newest(event["base"], offer):
            return None
        is_expired = self.is_expired(offer, following["base"])
        return "held for over max_staleness rounds" if is_expired else None


def check_private_block(directory, index, events, violations):
    """SIGKILL may undo only the steps since its job's last snapshot, merge or round."""
    path = directory / "cluster" / "sites" / f"site-{index}" / "private.safetensors"
    values = safetensors.torch.load_file(path)["local.weight"][index].tolist()
    may_be_lost, later_base = False, None
    for event in reversed(events):
        if event["type"] in ("SIGKILL", "exit", "snapshot", "merge"):
            may_be_lost, later_base = event["type"] == "SIGKILL", None
        elif event["type"] == "step":
            may_be_lost = may_be_lost and later_base in (None, event["base"])
            step, later_base = event["step"], event["base"]
            if values[step] != 1 and not (may_be_lost and values[step] == 0):
                violations.append(f"site-{index}: private {step=} has value={values[step]}")


def read_events(directory, index, run):
    """If SIGKILL came between an update's write to the outbox and its event, add that event."""
    lines = (directory / f"site-{index}.jsonl").read_text().splitlines()
    events = list(map(json.loads, lines))
    known_ids = {None, *(x["id"] for x in events if x["type"] == "update")}
    update_times = {x["time"] for x in events if x["type"] == "update"}
    encodings = [x for x in events if x["type"] == "encoding" and x["time"] not in update_times]
    for base, event in {x["base"]: x for x in encodings}.items():
        if (update_id := run.update_ids.get((f"site-{index}", base))) not in known_ids:
            events.append(event | {"type": "update", "id": update_id})
    return sorted(events, key=lambda event: event["time"])


def check_run(directory):
    run, violations, totals = Run(directory), [], Counter()
    for index in range(SITE_COUNT):
        events = read_events(directory, index, run)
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
