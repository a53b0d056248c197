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

**What failed.** A second independent test, by a model, held a block in 8 of 8 rounds with two sites that had 2,000 and 50 examples in alternation: a member was exempt by
its last weight. The ledger now has each site's maximum over the holds, and a member is judged by the lower of that and its new weight. The new weight alone
would refuse every member when all weights grow together.

**Cost.** The record of a withheld block has a second weight for each site. Sites can still dominate in turn below feature level 5, or beside fewer than K others.
If all weights fall over 12-fold between two holds and then recover, every site can be refused for 12 rounds. A dominant site can be refused for those 12 rounds if the others have left. A large site that joins during the holds waits until the block advances.

**Test.** `tests/coordinator/test_dominant_sites.py`.
