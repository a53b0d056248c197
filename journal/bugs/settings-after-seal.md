# A lower K after the seal held a block's buffers

**Found by** an independent test of masked rounds, by a model. With K = 4, a block had four contributors, three of which had trained its parameters. K was lowered to 3 between
the seal and the commit. The whole block was then held as `mask_sum_withheld`, with an alert, although the service had released every section that it was asked for.

**Cause.** The leader compared the released sections with those of the current settings, so one that the seal had never requested looked withheld.

**Fix.** The round is first restricted to the sealed sections. Without a change since the seal, that removes nothing. The seal does not record why it omitted a block, so one that was
unfrozen or whose example threshold was lowered is listed as `too_few_contributors` for that round. Recording the reason would need a new field for one label.

**Test.** `test_lower_min_contributors_after_the_seal_*`, in `tests/deterministic/test_masked_rounds.py` and `tests/cluster/test_secure_aggregation.py`.
