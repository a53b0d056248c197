# With masking, some sites held a block for good

**Found by** an independent test of secure aggregation, by a model.

**Symptom.** A block was withheld in 9 of 9 rounds beside a site that sent only buffers, or with two sites whose `min_contributors` were 5 and 6.
After an empty round, a site was refused for a single hold.

**Cause.** The rule judged one member of the last round at a time, over both sections' weights, and counted holds of every reason. A refused site was no
member of the next round, so it was admitted again.

**Fix.** For each section, dominant weights are removed until none remains. Every site, member or not, is judged against the remaining members, so the set shrinks until
the sum is released. From feature level 5, the ledger has each withheld block's weights and its count of such holds.

**A wrong guess.** Resetting the count in an empty round would suffice for the single hold. But sites that take two rounds for an update would never reach two holds,
so up to 12 rounds with too few contributors leave the record unchanged.

**Cost.** A dominant site can be refused for those 12 rounds if the others have left. A large site that joins during the holds waits until the block advances.

**Test.** `tests/coordinator/test_dominant_sites.py`.
