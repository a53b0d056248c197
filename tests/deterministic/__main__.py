"""Runs a range of seeds in parallel: `python -m tests.deterministic --count 1000`."""

import argparse
import multiprocessing
import sys
import time
import traceback
from collections import Counter
from functools import partial

from tests.deterministic.burst import run_burst_schedule
from tests.deterministic.combined import run_combined_schedule
from tests.deterministic.degraded import run_degraded_schedule
from tests.deterministic.delegated import run_delegated_schedule
from tests.deterministic.masked import run_masked_schedule
from tests.deterministic.quarantine import run_quarantine_schedule
from tests.deterministic.regions import run_region_schedule
from tests.deterministic.residuals import run_residual_schedule
from tests.deterministic.revalidation import run_revalidation_schedule
from tests.deterministic.schedule import run_schedule
from tests.deterministic.steering import run_steering_schedule


def summarize_schedule(run, seed):
    started_at = time.process_time()
    try:
        result = run(seed)
    except Exception:
        return seed, [traceback.format_exc()], {}
    return seed, result.failures, result.counts | {"cpu_seconds": time.process_time() - started_at}


def summarize_failure(failure):
    """Return the last line that has text, which in a traceback is the exception."""
    lines = filter(None, (line.strip(" +-|") for line in reversed(failure.splitlines())))
    return next(lines)[:200]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--processes", type=int, help="default: one for each core")
    parser.add_argument("--trace", action="store_true", help="print the first seed's messages")
    parser.add_argument("--burst", action="store_true", help="see burst.py")
    parser.add_argument("--combined", action="store_true", help="see combined.py")
    parser.add_argument("--degraded", action="store_true", help="see degraded.py")
    parser.add_argument("--delegated", action="store_true", help="see delegated.py")
    parser.add_argument("--masked", action="store_true", help="see masked.py")
    parser.add_argument("--residuals", action="store_true", help="see residuals.py")
    parser.add_argument("--revalidation", action="store_true", help="see revalidation.py")
    parser.add_argument("--quarantine", action="store_true", help="see quarantine.py")
    parser.add_argument("--steering", action="store_true", help="see steering.py")
    parser.add_argument("--regions", action="store_true", help="see regions.py")
    arguments = parser.parse_args()
    run = run_combined_schedule if arguments.combined else run_schedule
    run = run_degraded_schedule if arguments.degraded else run
    run = run_delegated_schedule if arguments.delegated else run
    run = run_masked_schedule if arguments.masked else run
    run = run_residual_schedule if arguments.residuals else run
    run = run_revalidation_schedule if arguments.revalidation else run
    run = run_quarantine_schedule if arguments.quarantine else run
    run = run_steering_schedule if arguments.steering else run
    run = partial(run_region_schedule, is_masked=arguments.masked) if arguments.regions else run
    if arguments.burst:
        run = partial(run_burst_schedule, run=None if run is run_schedule else run)
    if arguments.trace:
        result = run(arguments.first_seed)
        print(*result.format_trace(), *result.failures, sep="\n")
        return bool(result.failures)

    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    totals, failed_seeds = Counter(), []
    with multiprocessing.Pool(arguments.processes) as pool:
        for seed, failures, counts in pool.imap_unordered(partial(summarize_schedule, run), seeds):
            totals.update(counts)
            if failures:
                failed_seeds.append(seed)
                print(f"seed {seed}: {summarize_failure(failures[0])}", flush=True)
    print(*(f"{name}={total:.0f}" for name, total in totals.items()))
    print(f"{len(failed_seeds)} of the seeds in {seeds} failed: {sorted(failed_seeds)[:50]}")
    return bool(failed_seeds)


if __name__ == "__main__":
    sys.exit(main())
