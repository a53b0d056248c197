"""Recomputes every version in float64, and compares the sites' records with the exports."""

import collections
import itertools
import json
import re
import threading
import time

import numpy as np
from safetensors.numpy import load_file
from site_process import (
    get_block,
    get_fault_factor,
    hash_tensors,
    is_buffer,
    is_constant,
    make_counts,
    make_delta,
)

from blockfed import BlockfedError, Operator

MAX_STALENESS, MIN_CONTRIBUTORS, SEGMENT_SIZE = 3, 3, 1024
# The largest RMS error of a segment's step, relative to the RMS of the tensor's step.
TOLERANCES = {"bfloat16": 0.005, "int8": 0.02, "int4": 0.17, "masked": 0.02}
UPLOAD_TOLERANCES = TOLERANCES | {"ternary": 0.7}
EXACT_TOLERANCE = 2e-4


class Observer(threading.Thread):
    def __init__(self, directory, federation_directory, log):
        super().__init__(daemon=True)
        self.directory, self.log = directory, log
        self.operator = Operator(federation_directory)
        self.next_number, self.is_stopping = 0, False
        self.hashes, self.ledgers, self.tensors, self.states = {}, {}, {}, {}
        self.rollbacks, self.extensions, self.restored_numbers = {}, set(), set()
        self.violations, self.counts = [], collections.Counter()
        self.download_tolerance = 0  # of the last versions' settings

    def report(self, message):
        self.violations.append(message)
        self.log(f"VIOLATION {message}")

    def export_version(self, operator, number, timeout=120):
        path = self.directory / f"export-{threading.get_ident()}.safetensors"
        operator.export_version(path, number, timeout=timeout)
        return load_file(path)

    def run(self):
        while not self.is_stopping:
            try:
                latest_number = self.operator.get_status(10).latest.number
                if latest_number < self.next_number - 1:
                    self.report(f"latest version {latest_number} after {self.next_number - 1}")
                while self.next_number <= latest_number:
                    self.observe_version(self.next_number)
                    self.next_number += 1
            except TimeoutError:
                pass
            except BlockfedError as error:
                self.log(f"observer, version {self.next_number}: {error!r}")
            time.sleep(0.4)

    def observe_version(self, number):
        record = self.operator.get_record(number, 15)
        self.ledgers[number] = record.ledger
        if (source := record.manifest.rollback_of) is not None:
            self.rollbacks[number] = source
        if record.manifest.new_extension:
            self.extensions.add(number)
            source = number - 1
        try:
            tensors = self.export_version(self.operator, number, 30)
        except BlockfedError as error:
            if isinstance(error, TimeoutError):
                raise
            if number not in self.restored_numbers:
                self.log(f"GAP at version {number}: {error!r}")
            if number in self.operator.get_status(60).retained_versions:
                self.report(f"retained version {number} is not exported: {error!r}")
            return
        self.tensors[number], self.hashes[number] = tensors, hash_tensors(tensors)
        self.states[number] = dict(self.states.get(number - 1 if source is None else source, {}))
        if number in self.rollbacks and number - 1 not in self.restored_numbers:
            self.states[number] = {k: v for k, v in self.states[number].items() if k in tensors}
        if source is not None:
            if not self.hashes.get(source, {}).items() <= self.hashes[number].items():
                self.report(f"version {number} differs from its source {source}")
        elif number - 1 in self.tensors:
            self.check_round(number, record)
        for old_number in [n for n in self.tensors if n < number - 8]:
            del self.tensors[old_number]

    def check_round(self, number, record):
        updates, weights = record.ledger.updates, {}
        self.counts.update(rounds=1, updates=len(updates))
        for update in updates:
            between = set(range(update.base_version + 1, number))
            staleness = len(between - self.extensions)
            if staleness > MAX_STALENESS or between & set(self.rollbacks) or update.site in weights:
                self.report(f"version {number} counts {update.site}, base {update.base_version}")
            counts = make_counts(update.site, update.base_version, update.example_counts)
            weights[update.site] = update.applied_weights or {
                block: count / (1 + len(between)) ** 0.5 for block, count in counts.items()
            }
        for name, actual in self.tensors[number].items():
            block, old = get_block(name), self.tensors[number - 1][name]
            members = [update for update in updates if block in weights[update.site]]
            health = record.ledger.blocks.get(block)
            reason = str(health and health.hold_reason)
            has_fault = any(get_fault_factor(u.site, u.base_version) > 1 for u in members)
            is_excused = reason not in ("None", "too_few_contributors", "outlier")
            if is_constant(name) or len(members) < MIN_CONTRIBUTORS or has_fault or is_excused:
                self.counts[f"held tensors, {reason}"] += 1
                if actual.tobytes() != old.tobytes():
                    self.report(f"version {number} changes {name}; {reason=}, {has_fault=}")
                continue
            mean = np.zeros(old.shape)
            for update in members:
                term = make_delta(update.site, update.base_version, name, old.shape)
                if is_buffer(name):
                    term = term + self.tensors.get(update.base_version, {name: np.nan})[name]
                mean += term.astype(float) * weights[update.site][block]
            mean /= sum(weights[update.site][block] for update in members)
            tolerance = max(
                UPLOAD_TOLERANCES.get(str(u.encoding), EXACT_TOLERANCE) for u in members
            )
            if is_buffer(name):
                if np.abs(actual - mean).max() > (1e-4 if members[0].applied_weights else 1e-7):
                    self.report(f"version {number} has a wrong buffer {name}")
                continue
            step, tolerance = self.compute_step(number, name, mean, tolerance)
            self.check_step(number, name, step, tolerance)

    def check_step(self, number, name, step, tolerance):
        new, old = self.tensors[number], self.tensors[number - 1]
        # A lossy group at a tensor's boundary shares its scale with the neighbor.
        size = np.square(step).mean() ** 0.5 + ("sometimes" in name) * 3e-4
        residual, max_error = self.states[number].pop(("residual", name), (0, 0))
        step, max_error = step + residual, np.hypot(max_error, tolerance * size)
        change = new[name].astype(float) - old[name]
        group = np.abs(new[first := f"{get_block(name)}.a"][:128] - old[first][:128])
        errors, is_half = change - step, new[name].dtype == np.float16
        if group.any() and group.max() < 1.05 * group[group > 0].min():
            self.counts["ternary steps"] += 1
            self.states[number]["residual", name] = np.float32(-errors), max_error
            errors = step * (change * step < 0)  # only the signs are compared
        else:
            self.counts["released residuals"] += np.ndim(residual)
            size = max(size, np.square(step).mean() ** 0.5)
            max_error = np.hypot(max_error, self.download_tolerance * size)
        segments = np.array_split(np.square(errors), max(1, errors.size // SEGMENT_SIZE))
        error = max(segment.mean() for segment in segments) ** 0.5
        self.counts["steps"] += 1
        if not error <= (0 if "frozen" in name else max_error + 1e-8 + 2e-5 * is_half):
            self.report(f"version {number}, {name}: {error=:.3g}, {size=:.3g}, {max_error=:.3g}")

    def compute_step(self, number, name, mean, tolerance):
        first, second, old_tolerance = self.states[number].get(name, (0, 0, 0))
        if get_block(name) == "nesterov":
            first = 0.5 * first + mean
            step = mean + 0.5 * first
        elif get_block(name) == "rare":
            first, second = (first + mean) / 2, (second + np.square(mean)) / 2
            step = 0.02 * first / (np.sqrt(second) + 0.01)
        else:
            return mean, tolerance
        tolerance = max(tolerance, 0.75 * old_tolerance)
        self.states[number][name] = np.float32(first), np.float32(second), tolerance
        return step, tolerance

    def check_exports(self, operator, numbers):
        for number in numbers:
            try:
                hashes = hash_tensors(self.export_version(operator, number))
            except (BlockfedError, TimeoutError) as error:
                if number in operator.get_status(120).retained_versions:
                    self.report(f"retained version {number} is not exported: {error!r}")
                continue
            self.counts["old exports"] += 1
            if hashes != self.hashes.get(number, hashes):
                self.report(f"two exports of version {number} differ")

    def check_site(self, site, record_path):
        counted = collections.defaultdict(list)
        for number, ledger in self.ledgers.items():
            if update := ledger.updates_by_site.get(site):
                counted[update.base_version].append(number)
        if any(len(numbers) > 1 for numbers in counted.values()):
            self.report(f"{site} has two counted updates of one base")
        highest_number, accepted, final_bases = -1, {}, set()
        for line in record_path.read_text().splitlines():
            if not line.endswith("}"):
                continue
            event = json.loads(line)
            kind, base = event["kind"], event.get("base")
            self.counts[kind] += 1
            if kind == "fetch":
                expected = self.hashes.get(event["number"], event["hashes"])
                if event["number"] < highest_number or event["hashes"].items() - expected.items():
                    self.report(f"{site} has a wrong fetch: {event}")
                highest_number = event["number"]
            elif kind == "acceptance":
                accepted[base] = event["counts"]
            elif kind == "outcome" and (number := event["version_number"]) in self.ledgers:
                final_bases.add(base)
                blocks = {
                    *event["counted_blocks"],
                    *event["held_blocks"],
                    *event.get("frozen_blocks", ()),
                }
                health = self.ledgers[number].blocks
                advanced = {block for block in blocks if not health[block].hold_reason}
                if counted[base] != [number] or advanced != set(event["counted_blocks"]):
                    self.report(f"{site} has a wrong outcome: {event}, {counted[base]}")
                if base in accepted and not blocks <= set(accepted[base]) <= blocks | {"nesterov"}:
                    self.report(f"{site} declared {accepted[base]}: {event}")
            elif kind == "refusal":
                final_bases.add(base)
                self.counts[event["reason"]] += 1
                is_guarded = event["reason"] == "norm_outlier" and get_fault_factor(site, base) > 1
                if counted[base] or not (is_guarded or re.search("stale|roll", event["reason"])):
                    self.report(f"{site} has an unjustified refusal: {event}, {counted[base]}")
            elif kind == "error":
                self.counts[re.sub(r"[0-9a-f]{12,}|\d+|/\S+", "N", event["error"])[:140]] += 1
        for base, next_base in itertools.pairwise(sorted(accepted)):
            # A client that is closing does not record its refusal.
            is_rolled_back = any(base < number <= next_base + 1 for number in self.rollbacks)
            is_stale = next_base - base > MAX_STALENESS
            if not (base in final_bases or counted[base] or is_rolled_back or is_stale):
                self.report(f"the accepted update of {site} from version {base} has no outcome")
