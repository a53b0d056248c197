"""Compare the CPU time of source trees on a loaded machine, by alternating single rounds.

    alternating_rounds.py old:PYTHONPATH=../old/src new: -- tuvara --scale 0.05 --rounds 9

A variant is a name and its environment variables, separated by colons. Each has its own cluster.
Every round is verified by samples. The first two are omitted, because they fill the caches.
"""

import asyncio
import itertools
import json
import os
import runpy
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import psutil
from round_profile import classify_process

WARMUP_ROUND_COUNT = 2


def read_cpu_seconds():
    seconds = Counter()
    for process in psutil.Process().children(recursive=True):
        seconds[classify_process(process)] += sum(process.cpu_times()[:2])
    return seconds


def run_variant(directory, index, variant_count, arguments):
    from blockfed.simulation import driver, reference

    measure_usage, call_indexes = driver.Driver._measure_usage, itertools.count()
    initial_seconds = Counter()

    async def measure_in_turn(self):
        nonlocal initial_seconds
        round_index, is_end = divmod(next(call_indexes), 2)
        turn = round_index * variant_count + index
        if is_end:
            seconds = read_cpu_seconds() - initial_seconds
            (directory / str(turn)).write_text(json.dumps(seconds))
        else:
            while turn and not (directory / str(turn - 1)).exists():
                await asyncio.sleep(0.02)
            initial_seconds = read_cpu_seconds()
        return await measure_usage(self)

    driver.Driver._measure_usage, reference.MAX_EXHAUSTIVE_ROUND_BYTES = measure_in_turn, 0
    sys.argv = ["blockfed", "simulate", *arguments, "--json"]
    runpy.run_module("blockfed", run_name="__main__")


def compare_variants(directory, variants, arguments):
    processes = {}
    for index, (name, *settings) in enumerate(variant.split(":") for variant in variants):
        command = [sys.executable, __file__, "--variant", directory, index, len(variants)]
        environment = os.environ | dict(s.split("=", 1) for s in settings if s)
        processes[name] = subprocess.Popen(
            [*map(str, command), *arguments], env=environment, stdout=subprocess.PIPE
        )
    first_rounds = None
    for index, (name, process) in enumerate(processes.items()):
        report, rounds = json.loads(process.communicate()[0].splitlines()[-1]), []
        assert report["verified"]
        for round_index, result in list(enumerate(report["rounds"]))[WARMUP_ROUND_COUNT:]:
            seconds = json.loads((directory / str(round_index * len(variants) + index)).read_text())
            phases = {phase: result[f"{phase}_seconds"] for phase in ("upload", "download")}
            rounds.append({role: seconds[role] for role in ("worker", "site_process")} | phases)
        first_rounds, cells = first_rounds or rounds, []
        for key in rounds[0]:
            ratios = (new[key] / old[key] for old, new in zip(first_rounds, rounds, strict=True))
            quartiles = " ".join(f"{ratio:.2f}" for ratio in statistics.quantiles(ratios))
            cells.append(f"{key} {statistics.median(r[key] for r in rounds):.2f} s ({quartiles})")
        print(f"{name:10}", *cells, sep="  ")


if __name__ == "__main__":
    if sys.argv[1] == "--variant":
        run_variant(Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]), sys.argv[5:])
    else:
        split_index = sys.argv.index("--")
        with tempfile.TemporaryDirectory() as name:
            compare_variants(Path(name), sys.argv[1:split_index], sys.argv[split_index + 1 :])
