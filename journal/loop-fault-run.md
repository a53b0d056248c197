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
