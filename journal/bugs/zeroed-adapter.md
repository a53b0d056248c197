# A merged and zeroed adapter raised `StaleWeightsError`

**Found by** an independent test of the loops, by a model. The block trained only an adapter, which the module had initialized with zeros.

**Cause.** Zeroing it was a jump to the module's values before the load.

**Fix.** A jump to all zeros is ignored if a frozen tensor changed between the same two steps, and at no other time. Any change of a frozen tensor would not do: an averaged
teacher would then hide a stale checkpoint. A checkpoint that also has the base is still found by the check of single tensors.

**Still open.** The rounding of a temporary merge is a change at another time, and that check's sample misses a merge into part of a fused projection. Both still raise.

**Tests.** `test_zeroed_adapter_is_not_stale` and `test_zeroed_adapter_is_stale_without_a_merge`.
