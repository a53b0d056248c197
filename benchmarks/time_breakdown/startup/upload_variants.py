"""Switches the parts of the upload pipeline on and off by round, to time each one in one cluster.

Start traced replicas with the variants that the rounds use in turn:

    UPLOAD_VARIANTS=all,none,batch+hold,all-window python -m benchmarks.testbed --trace

A variant is `all`, `none`, parts joined by `+`, or `all` and the parts to omit joined by `-`.
After each round, the leader writes a line with `upload variant` to its standard error. It has the
seconds from the first declaration to 90% and all of the completions, and to the commit.
"""

import os
import sys
import time
from unittest import mock

PARTS = {"batch", "hold", "window", "closing", "sums"}


def parse_variant(name):
    first, *omitted_parts = name.split("-")
    parts = {"all": PARTS, "none": set()}.get(first, set(first.split("+")))
    if unknown_parts := parts.union(omitted_parts) - PARTS:
        raise SystemExit(f"UPLOAD_VARIANTS has {sorted(unknown_parts)}; expected {sorted(PARTS)}")
    return parts.difference(omitted_parts)


def install_variants(names):
    from blockfed.server.coordinator import group_scheduler, scheduler
    from blockfed.server.coordinator.context import LeaderContext
    from blockfed.server.coordinator.rules import hold, uploads
    from blockfed.server.coordinator.rules.lifecycle import Event, UpdateTable
    from blockfed.server.coordinator.workers.admission_window import AdmissionWindow

    disabling_patches = {
        "batch": (uploads, "MAX_BATCH_UPDATES", 100),
        "hold": (hold.BurstHold, "is_active", lambda *_: False),
        "window": (AdmissionWindow, "acquire_slot", lambda *_: True),
        "closing": (scheduler, "select_closing_uploads", lambda *_: {}),
        "sums": (group_scheduler, "select_early_uploads", lambda *_: []),
    }
    variants, times = list(map(parse_variant, names)), {Event.DECLARE: [], Event.COMPLETE: []}
    build_schedule, apply_event = LeaderContext.build_schedule, UpdateTable._apply_upload_event

    def record_event(table, upload, event):
        times.get(event, []).append(time.monotonic())
        apply_event(table, upload, event)

    def select_variant(context):
        number, (starts, ends) = context.state_store.round.number, times.values()
        if starts and ends:
            line = (
                f"upload variant {names[(number - 2) % len(names)]} version {number - 1}: "
                f"complete_90={ends[len(ends) * 9 // 10] - starts[0]:.2f} "
                f"complete={ends[-1] - starts[0]:.2f} "
                f"committed={time.monotonic() - starts[0]:.2f}\n"
            )
            os.write(sys.stderr.fileno(), line.encode())  # at once, because a thread logs too
        starts.clear()
        ends.clear()
        mock.patch.stopall()
        for part in PARTS - variants[(number - 1) % len(names)]:
            mock.patch.object(*disabling_patches[part]).start()
        return build_schedule(context)

    LeaderContext.build_schedule, UpdateTable._apply_upload_event = select_variant, record_event
