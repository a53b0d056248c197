# A reload of a zero adapter was taken for a permanent merge

**Found by** an independent test of the adapter, by a model. Over a frozen base, a learning rate finder raised `ChangedConstantError` if the round also had an undone merge. Release 0.4.0 accepted it.

**Cause.** A matrix that became zero, beside any rounding error of the base, counted as a [merge and reset](updates-without-training.md).

**Fix.** A reload also returns the adapter's other matrix, which a reset keeps or draws anew. So a matrix that returns to its loaded zeros or ones is no reset if another one returns
to its loaded values between the same two samples, or if all have them.

**Rejected by reasoning.** The order of the drift and the reload does not decide: early stopping validates and reloads between the same two steps, and PEFT's attention layer merges in every pass.

**Cost.** A permanent merge below the rounding tolerance is unnoticed, as in 0.4.0, if a reload of the round's zero adapter follows, or if its other matrices never changed.
It undoes no version. A sample of 100 matrices takes 0.23 to 0.28 ms instead of 0.18 to 0.19 ms, in three alternating runs on a loaded CPU; a step over a frozen base takes two.

**Tests.** `test_reload_of_the_initial_adapter_and_an_undone_merge_are_no_change` and the next two in `tests/torch_adapter/test_peft_base.py`.
