# Steps after a new modality are dropped

**Found by** the checker of [`benchmarks/loop_faults`](../loop-fault-run.md), with seed 2: 11 lost steps. 0.3.0 has the bug too.

**Cause.** A site learns of a new modality with its next version. Until then, its snapshot lacks that modality's blocks, so the merge cannot carry their steps.
The first two attempts assumed that steps from before the operator's command must never be sent.

**Attempts.** Both add to the snapshot each block that has a positive count, but lacks a modality.

| Attempt | The merge carries the block if |
|---|---|
| A | The site has the modality at the merge |
| B | A background request for the site's profile, sent at the snapshot, shows the modality before the next step ends |

One site took steps 0 to 3, with a snapshot after step 1. The table has the factors of steps 2 and 3 after the merge. Each case ran once without a pause, and once with 0.2 s before each step.

| The command precedes | Expected | Unchanged code | A | B |
|---|---|---|---|---|
| Step 1 | 0.5, 0.5 | **0, 0** | 0.5, 0.5 | 0.5, 0.5 with the pause, otherwise **0, 0** |
| Step 2 | 0.5, 0.5 | **0, 0** | 0.5, 0.5 | **0, 0** |
| Step 3 | 0, 0.5 | 0, **0** | **0.5**, 0.5 | 0, **0** |
| Only the merge | 0, 0 | 0, 0 | **0.5, 0.5** | 0, 0 |

A passes the bug's test, but sends steps from before the command. B helps only if a step is slower than a round trip to the leader, and only if the command precedes that request.

**Why no fix in the client is complete.** `finish_step` never waits for the network, and no reply has the command's time. If no reply arrives between a step and the command, the site
observes the same messages in both orders, but must carry the step in only one. Polling would shorten that interval without removing it. The command's time would
need a new protocol field, a bound on the clocks' error, and the block's values at that time.

**The assumption was wrong.** No promise forbids such a step, and the loops already sent some: if an operator removed and returned a modality between two fetches, the site never noticed.
A modality is a permission to send, which the leader checks for each update. It is not a permission to compute. P10 asks only that an update holds the site's own new
training, and `module - snapshot` is in no version, whenever the command came.

**The rule.** The modalities of the merged version decide for all steps since the snapshot. That is attempt A, as the argument `trainable_blocks` of `plan_merge`. A lacked three things:

| Gap in A | Now |
|---|---|
| The checks for stale weights and placeholders skipped a block without its modality, so a reloaded checkpoint would have been carried, against P10. | Each block with a positive count at the load is observed like a permitted one. |
| `max_local_epochs` did not limit it. | Likewise |
| A job that ended before the merge did not save it. | It is saved, and the next job's merge decides. |

Steps before the snapshot, and those of a block whose count was 0 at the load, are dropped as before, and the snapshot warns of the missing modality. A site that gives a count to a modality
that it never gets pays for those blocks in its snapshot, and gets a second warning in each round.

**Rejected: telling the site first.** Listing such blocks in `frozen_blocks` would have needed no memory. But it would only have renamed the loss, and needed the rejected exemption in the checker.

**Tests.** `test_steps_before_a_new_modality_are_not_sent` asserted the assumption, and contradicts `test_steps_after_a_new_modality_are_carried` for any client, as shown above.
`test_modalities_at_the_merge_decide_for_the_steps_since_the_snapshot` replaces it, with both orders of the command and the merge, in one job and in two.
