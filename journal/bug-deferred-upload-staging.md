# A deferred upload reserved a healthy region's staging memory

**Found by** an independent test of the recorded server bugs, by a model.

**Symptom.** After a region's loss, none of the other region's 12 updates was accepted in 40 s, with empty staging.
This is the probable cause of the 125 s in [the run at full size](../docs/scaling.md#regions), which was not repeated.

**Cause.** A rare block's upload ranks a round ahead. Each pass of the admission subtracted its size from the free memory, and only then did the scheduler skip it.

**Fix.** `select_uploads` skips deferred uploads itself.

**Cost.** One call for each waiting upload in a pass.

**Test.** `test_deferred_upload_reserves_no_memory` in `tests/coordinator/test_admission_order.py`.
