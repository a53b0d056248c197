# Covers: no excluded region derives an update

**Not in the product.** The code is [a patch](alternatives/region_covers.patch): seed 1015 refuses an update prematurely, and its changed tests have had no review.

**Problem.** `allowed_regions` restricted what is sent, but not what a region can compute. Without masking, there were two ways:

1. A region subtracts the updates that it has received from a version. If one remains, it has that update.
2. A group is voided after its sum has crossed. The other updates of that sum fall back to the region that read it, or a second candidate lacks only the restricted one.

The auditor looked at each frame alone, so it saw neither. The schedules' usual restricted site, alone in `eu` with the rare block, was an instance of the first.

## The rule

`rules/covers.py` decides it at each attempt to commit.

- For each region that its policy excludes, an update needs a **cover**: another update of the block that this region has not received. Otherwise the block is held.
- That region may be a root only if the cover is in the same group, and the group's sum has K sites.
- The `starts_reduction` record **pins** both to their groups. A pinned update waits for its group instead of falling back. A restricted cover is preferred, as it loses least.
- A retry advances a block only with all of its pinned updates or none, and with no new cover.
- In a later round, a pinned update needs a cover that was trained after the earlier sums. Two old updates can return with different staleness, which gives two equations.

| Option, rejected on paper | Reason |
|---|---|
| K sites outside each excluded region | With two regions, no small sum could ever be reduced inside its own. The chosen rule lets a region learn a sum of two. |
| Pin every update of a sum with a restricted one | One restricted site would take the fallback from its whole region. |
| Refuse the updates of a void after a crossing | It drops accepted updates. |
| Accept a restricted update only once its cover is accepted | One rare block would keep all of its blocks waiting until it is stale. |
| Refuse whenever a hold is possible | The first site of a region would be refused in every round. |
| Leave the update out of that block | Still the best, and still [not built](region-choice.md#allowed_regions). |

## Telling the site

One function runs twice before an upload. With every site that could take part, a conflict is a refusal. With the accepted updates alone, it is a warning in the plan,
which the site logs once for each cause. So the later of two disjoint policies is told, but the block can still be held.

## The check

`tests/deterministic/derivability.py` gives each region every update of which it got a chunk, every sum that it read and every candidate, with their weights.
An update is derivable if its unit vector is in the row space. Three seeded bugs are detected that way: no cover, no pin, and a retry with some of the pinned updates.
It does not model buffer-only contributions. It also permits a `region_policy` hold only after a void, or without a cover in the site's group. Runs with real processes trust the ledger for that.

## What failed

- **The first refusal dropped healthy updates,** in 3 of 45 seeds and one of CI's. In the latter, the only cover had so far been seen in its fallback alone, so the leader took a hold for certain.
  A missing cover now causes a refusal only after the block has been held in that term.
- **A power loss at the vote did not void the round,** so the seeded bug went undetected: the other regions already had the candidate. The case now cuts the power at `DISTRIBUTE`.

## Limits

- Which regions have received an update is an observation, checkpointed every few seconds. A site that moves twice around a failover can count as a cover although it is none.
- A possible cover that never takes part holds the block in every round, with only the warning.
- A pinned update becomes stale if its group stays lost, also one without a policy.
- With K = 1, and against several regions together, the rule gives nothing.
- Of `--regions` seeds 1000-1089, none has a derivable update, but **1015 fails**: a restricted update is refused before its upload, and the checker knows no reason for that.
