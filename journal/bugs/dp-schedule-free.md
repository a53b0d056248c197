# A schedule-free optimizer's evaluation ended private training

**Found by** an independent test of the site, by a model, as a suspicion. After `optimizer.eval()` and `optimizer.train()`, the next
private step raised `PolicyError`, and the module could no longer be sent or saved.

**Cause.** Both calls move the weights, and the guard allowed that only when blockfed made them itself.

**Fix.** The guard wraps those two methods of its optimizer. They compute from the weights and the iterate, which private steps
produced, so they cost no budget. Any other edit is still detected before the call.

**Test.** `test_schedule_free_optimizer_can_switch_its_mode_but_hides_no_edit`.
