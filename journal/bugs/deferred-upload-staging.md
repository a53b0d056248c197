# A deferred upload reserved a healthy region's staging memory

**Found by** an independent test of the recorded server bugs, by a model.

**Symptom.** After a region's loss, none of the other region's 12 updates was accepted in 40 s, with empty staging.
This is the probable cause of the 125 s in [the run at full size](../../docs/scaling.md#regions), which was not repeated.

**Cause.** A rare block's upload ranks a round ahead. Each pass of the admission subtracted its size from the free memory, and only then did the scheduler skip it.

**Fix.** `select_uploads` skips deferred uploads itself.

**Measurement.** One round of `tuvara-global --scale 0.02` on 7 workers with 0.12 cores and 252 MiB of staging each, which loses us after 1 of 6.1 GB.
The releases ran alternately on one 32-core machine with a load average of 40-80 from other work, so the times are noisy. No run was without the loss.

| | Seconds until the commit | Updates in it |
|---|---|---|
| 0.4.0 | 82, 34, 46 | 198, 180, 200 |
| With this fix, and the other fixes of regions | 40, 29, 30 | 190, 180, 180 |

**Cost.** One call for each waiting upload in a pass.

**Test.** `test_deferred_upload_reserves_no_memory` in `tests/coordinator/test_admission_order.py`.
