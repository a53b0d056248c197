# The promise check's observer was cut off with its region

**Found by** a run of `python -m benchmarks.promise_check DIRECTORY --regions --seed 7303`, by a model. The P5 report and the crash were the check's own. The two lost updates were real.

## How it showed

| Run | Result |
|---|---|
| Beside the test suite | `P5 no progress` in the region's cut, and an `IndexError` in the checker: the observer was 6 versions behind the sites |
| On 14 reserved cores | `P5 no progress` in the same cut, and `P7 accepted or persisted update lost` for two sites that had exited 1 and 3 s before it |

The first guess, a loaded machine, was wrong for P5.

## Cause

The observer was a site of region `us`, which this seed cuts off. The other two regions committed 12 s after the cut, and 8 versions with updates
during it, but the observer read them only after it. The check ends a fault at the first new version, so it kept the cut for its full 90 s.

That is 8 rounds at S = 4, and both exited sites were in `us`. Their updates match the README's known issue of a region that stays lost for over S rounds,
which [stays open](limits-without-a-fix.md). A review by another model held the cut for 90 s with 60 sites. It lost two such updates again, and both sites later got `stale_base_version`.

At the end, the check killed the observer at a fixed time, even if the sites had fetched later versions.

## Fix

- The observer has no region, so it sees both sides of a cut.
- The check stops the sites first, and then waits for the observer to record a later version. A timeout fails the run.

The checker, the workload and the faults are unchanged. A cut of `us` now ends as the others always did, at the first new version. That removes the trigger of those losses from a default run, so `--min-cut-seconds 90` restores it, and is expected to fail while that bug is open.

## Test

The same seed then gave 11 faults, 44 versions and 5,503 counted updates, with no violation; all 16 seeded violations were found. The cut lasted 34 s, so this is no evidence about longer ones. The system's code is the same, so there is no cost.
