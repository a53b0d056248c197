# DeepSpeed's `round_robin_gradients` permuted the weights

**Found by** an independent test of the trainers' integration, by a model. With that option on two ranks, version 1 had
weights that were off by 1.176 after three steps of 0.001, without a warning.

**Cause.** DeepSpeed builds `_hp_mapping` in the order of the parameter group, but flattens the partition in another.
A load wrote each tensor over other tensors' master weights, and the next step copied those into the module.

**Fix.** Before any write, each fragment gives the start of its partition in the flat buffer that the parameters are views
of. If two fragments disagree, `ConfigurationError` names the option. Comparing the fragments' values with the parameters
was rejected: it passes for equal tensors, and fails for a checkpoint that was restored after `deepspeed.initialize`.

**Test.** `test_partition_in_another_order_is_refused_before_a_load` in `tests/torch_adapter/test_weight_copies.py` has a
stand-in, and `tests/torch_adapter/test_deepspeed.py` shows that the real library is accepted without the option.
