# Under a privacy budget, an unsubmitted round could never count

**Found by** an independent test of the clients, by a model. 8 charged steps went to `unsubmitted.safetensors`, which `blockfed submit` refuses under a budget.
A module that had changed without noise was written there too.

**Cause.** The end of a round ignored the budget.

**Fix.** Such a round becomes the loop's progress, as after SIGTERM, once the guard has verified the module. No unsubmitted file is written.

**Test.** `test_steps_of_a_round_without_submit_count_later`.
