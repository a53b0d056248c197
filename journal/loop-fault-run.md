# Accounting for every step of the loops

`python -m benchmarks.loop_faults` runs six sites, of which two use master weights and two use DDP, through jobs of both loops that
signals and exceptions end. Each step changes its own element, so the versions show how often it counted. An earlier checker, by a model, excused
any loss near a warning. This one reads the steps that each update holds, and accepts a loss only for a cause in the ledgers, the faults or the site's state.

| Code | Seconds, seed | Versions | Result |
|---|---|---|---|
| 0.3.0 | 150, 2 | 58 | 44 steps of a block lost without a cause |
| 0.3.1 | 220, 2 | 81 | No violation |
| 0.3.1, masked, `max_local_epochs = 0.15` | 170, 3 | 74 | No violation |

Two earlier runs of 0.3.1 failed because of the harness, which was then corrected:

| Symptom | Cause |
|---|---|
| DDP jobs hung | The ranks drew their choices from the global random generator, which rank 0's client also uses. The hangs ended with a separate one. |
| 15 lost steps | A rollback came between a job's fetch and its read of the round's status, so the next update's base was still below it. |
| 26 lost steps | They were taken after an unfreezing, while the block was still in the site's `frozen_blocks`. |

That checker trusted a site's `limited_blocks` and `frozen_blocks`, and excused every step that was pending when the run ended. A review by another model
replaced all three. A limit needs its setting and enough earlier steps, and a freeze needs the operator's command around the fetch of the step's base. Each site ends
with an undisturbed job, after which only a block that its last update offered and the round held may be missing.

| Seconds, seed | Versions | Result |
|---|---|---|
| 200, 2 | 81 | No violation |
| 200, 4 | 83 | No violation |
| 180, 5 | 73 | No violation |
| 200, 3, masked, `max_local_epochs = 0.15` | 84 | No violation. Checked against a limit of 1, it has 10; without its freezes, 4. |

A third review found the limits still lenient: they counted steps that were already lost, and ignored the further epoch of each held or missed round. Each step's event
now lists the steps that the module holds. A limit needs enough of those, and a SIGKILL or an exception must fall between a step's last sighting and the next step.
No cause excuses a step of a counted block, and a step beyond a limit must not count. Missed rounds are known only while the sites are cut off, so that is a lower bound.

The old checker also reported 4 steps that had joined a held block at a merge, and were dropped with it by the documented rule. The sightings now show that.

| Seconds, seed, all with `max_local_epochs = 0.15` | Versions | Result |
|---|---|---|
| 200, 2 | 84 | No violation |
| 200, 3 | 83 | No violation |
| 200, 4 | 83 | No violation |
| 170, 5, masked | 67 | No violation |
| 100, 3, with a seeded bug: held rounds do not raise the limit | 54 | 334 lost steps. The old checker excuses all of them. |

## Exact factors and SIGKILL

A fourth review, by a model, found three more gaps. The sites now also record each snapshot and merge, and the progress file that each job leaves.

| Subject | Rule |
|---|---|
| SIGKILL | It excuses steps that are in no update, and the held blocks of an update that a ledger lists. An update that is missing from the ledgers needs another cause. |
| Factor | A step's factor is computed: each move to another base halves it, unless its block is kept. Expired held progress must not count. The tolerance is 0.1%. |
| Private steps | Only those since the killed job's last snapshot, merge or round may be missing. The bfloat16 sites are now checked too. |

These mutations were applied to the history of the run with seed 2 below.

| Mutation | Steps | Accepted before | Accepted now |
|---|---|---|---|
| A step's update is lost from the outbox, and SIGKILL follows | 3,795 | 3,788 | 166, each for a rollback, a freeze or a removed modality at that time |
| A step is missing from its first update | 3,795 | 62 | 32, for a freeze or a removed modality |
| Every factor is halved | 3,795 | 3,795 | 0 |
| Every factor is doubled | 3,795 | 1,666 | 0 |
| Every private step is lost | 2,937 | 1,435 | 1 |

Each run took 200 s, on an overloaded machine. For two of them, a copy of `site_jobs.py` chose SIGKILL and SIGTERM equally often, instead of 1 to 8.

| Commit | Seed | Settings | SIGKILLs | Versions | Result |
|---|---|---|---|---|---|
| 3c560be | 2 | | 3 | 84 | No violation |
| 3c560be | 4 | `max_local_epochs = 0.15` | 3 | 84 | No violation |
| 3c560be | 6 | More SIGKILLs | 33 | 90 | No violation |
| 4f28549 | 3 | `max_local_epochs = 0.15`, more SIGKILLs | 28 | 83 | No violation |
| 4f28549 | 5 | `max_local_epochs = 0.15`, masked | 4 | 83 | **6 expired steps counted half, and 5 steps were lost**, in one block of one site |

The last result is a [bug](bugs/expired-progress-after-sigterm.md) that 0.3.0 has too. The next job carried half of the expired progress. Its 12 examples exceeded the limit of 10.5,
so all but the first step of that round were left out.

The old checker reports the 5 lost steps too. The first version of the factor rule accepted the 6 expired ones as carried progress, and was tightened after that run; the table has the final checker's results.
The checker also accepts half of held progress whose block other sites have changed, which an update that never entered the outbox still leaves.

## After the fix of expired progress

The script and the checker were unchanged. Each run took 200 s, on an overloaded machine. A seed fixes the faults, but not the sites' jobs or the timing, so seed 5 does not repeat the failing history.

| Seed | Settings | Versions | Result |
|---|---|---|---|
| 5, twice | `max_local_epochs = 0.15`, masked | 79, 81 | No violation |
| 7 | `max_local_epochs = 0.15`, masked | 92 | No violation |
| 3, 4, 5 | `max_local_epochs = 0.15` | 85, 89, 102 | No violation |
| 6 | | 84 | No violation |
| 2 | | 83 | **11 steps were lost**, in one block of one site |

With seed 2, a continuous job took a snapshot 20 ms after the operator had returned its modality, and did not know that yet. The snapshot lacked the block, so the merge did not carry
its later steps. 0.3.0 has this [open bug](../docs/known-issues.md) too. [Two fixes failed](bugs/steps-after-new-modality.md), so a run with that timing still fails.

## After the boundary rules

Three runs of 240 s at 4c00131 each failed with lost steps in one block of one site. None had a wrong factor or a lost private step.

| Seed | Versions | Lost steps | Cause |
|---|---|---|---|
| 2 | 99 | 1 | A later job added it to held progress and saved both. Other sites then changed the block. |
| 71 | 101 | 1 | Likewise, and the held progress expired. |
| 5 | 95 | 18 | The [open bug](bugs/steps-after-new-modality.md) of steps after a new modality |

The manual says that a held block's later steps count or expire with it, but the checker applied that only to steps with the offer's base. It now also applies it to a step
that a progress file held. It accepts the open bug only if the pending update lacks the block and the modality's removal spans the fetch of the step's base, and counts it by name.
In these three histories, the two rules changed the verdicts of exactly those 20 steps.

With that checker, runs of 200 s at a1c71bd had no violation: seeds 2 and 5 in 84 and 80 versions, and seed 72, masked and with `max_local_epochs = 0.15`, in 87.

A review rejected the checker's exemption for steps after a new modality, because no rule of the contract permits that loss.
It is removed, so a run that loses such steps fails, as seed 5 did.

## After the round engine

The [rule for a new modality](bugs/steps-after-new-modality.md) removes that loss without an exemption. The checker changed in two other places:

- A step joins held progress only if `is_hold_valid` holds at its last sighting.
- A rollback excuses a step if its version is above the step's base, and it began before the next update. The old rule accepted any rollback that overlapped in time, whatever its version.
  It also reported a step that a site took on an old base after the command had returned, as a run by another model with seed 9201 showed.

[The runs](round-engine.md#checks) had no violation. The one without a limit was checked before the second change.

## Stricter excuses

The exemption for saved steps that join a hold is removed, since [those steps are now carried](bugs/expiry-of-newest-steps.md). Without a limit, an expired hold's last round must count at half in a running `join_federation` job,
where it formerly had to be absent. A rollback excuses a step only if the next update's base follows it, or if it ended after the start of the fetch that preceded the drop.
