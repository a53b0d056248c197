# A load replaced every rank's experts with the first rank's

**Found by** an independent test of the trainers, by a model, as a suspicion. With DeepSpeed's `MoE(num_experts=2, ep_size=2)` on two CPU
ranks, `broadcast_state` changed the sum of rank 1's expert weight from 0.233 to rank 0's -1.345.

**Cause.** Each rank has other experts under the same names, and the ranks were taken for replicas.

**Fix.** `RankGroup` refuses such a layer before the first load. A version has one tensor for each name, so it cannot hold those experts.

**Test.** `test_expert_parallelism_is_refused`, with a stand-in for the layer. The real layer was run once, before and after.
