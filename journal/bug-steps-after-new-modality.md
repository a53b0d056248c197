# Steps after a new modality are dropped (open)

**Found by** the checker of [`benchmarks/loop_faults`](loop-fault-run.md), with seed 2: 11 lost steps. 0.3.0 has the bug too.

**Cause.** A site learns of a new modality with its next version. Until then, its snapshot lacks that modality's blocks, so the merge cannot carry their steps.
Steps from before the operator's command must never be sent.

**Attempts.** Both add to the snapshot each block that has a positive count, but lacks a modality. Neither was kept.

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

**Tests.** `test_steps_after_a_new_modality_are_carried` is an expected failure. `test_steps_before_a_new_modality_are_not_sent` has the opposite order, and fails with A.
