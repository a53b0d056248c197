# With master weights, momentum was committed as training

**Found by** an independent test of the PyTorch adapter, by a model. A second model found that the first fix covered only one parameter group.

**Symptom.** Under DeepSpeed's ZeRO with AdamW, an encoder that had data in one round and none in the next was declared at its full weight.
With the usual two parameter groups, so was an encoder that read a blank image, or whose features were masked.

**Cause.** Only the module's own parameters were searched for gradients. And ZeRO calls the optimizer once for each group, so the second
call looked like a step without a recorded forward pass, which disabled every rule about inputs.

**Fix.** `GradientLog` reads each parameter's segment of its master's gradient. The ranks' partitions are merged as FSDP2's shards are, and a
part alone never counts as zero. `is_continued_step` is the one rule by which a group's call belongs to the previous step.

**What failed.** Excluding a block with master weights whose layers were not called misses compiled code and masked features. It also
omitted a layer that trains without a call of its module. It remains for partitions with unknown gradients, and yields to a nonzero one.

**An interrupted exit** can use no collective, so it still declared the momentum of an unused block in compiled code. Each rank now writes which of its parameters had a gradient to its record
in the group's store, in each step that changes that, and so before ZeRO's gather of the weights. While a parameter of its partition has had none, a rank other than the first synchronizes its device in each step.
Without a rank's record, such a block raises `AmbiguousTrainingError`. The tests are `test_momentum_in_another_partition_is_not_declared_at_an_early_exit`, on the imitation of ZeRO, and `test_unused_compiled_table_in_an_unknown_partition_raises`.

**Cost.** CPU time of an SGD step over 300 small masters, alternately on a loaded machine: 2.3, 2.8 and 2.5 ms against 1.6, 1.6 and 1.9 ms.
Matching them by value and reading their gradients makes a round's first step take 90 ms. A weak dictionary of the masters made later steps take 4.6 ms.

**Test.** `tests/torch_adapter/test_master_gradients.py`, and the `zero` case of `test_rank_equivalence.py`; both imitate ZeRO's layout. With DeepSpeed 0.20.4 on a CPU
and two groups, an absent, a blank and a masked input on one and on two ranks were committed in 6 of 6 cases before the fix, and in none after it.
