# With masking, some sites held a block for good

**Found by** an independent test of secure aggregation, by a model.

**Symptom.** A block was withheld in 9 of 9 rounds beside a site that sent only buffers, or with two sites whose `min_contributors` were 5 and 6.
After an empty round, a site was refused for a single hold.

**Cause.** The rule judged one member of the last round at a time, over both sections' weights, and counted holds of every reason. A refused site was no
member of the next round, so it was admitted again.

**Fix.** For each section, dominant weights are removed until none remains. Every site that was in one of the holds is judged against the remaining members, so the set shrinks until
the sum is released. From feature level 5, the ledger has each withheld block's weights and its count of such holds.

**A wrong guess.** Resetting the count in an empty round would suffice for the single hold. But sites that take two rounds for an update would never reach two holds,
so up to 12 rounds with too few contributors leave the record unchanged.

**What failed.** A second independent test, by a model, held a block in 8 of 8 rounds with two sites that had 2,000 and 50 examples in alternation: a member was exempt by
its last weight. The new weight alone would refuse every member when all weights grow together.

The next version judged every site, and a member by at most its highest weight in the holds. A review, by a model, found that this weakened P7: sites that had held nothing were refused,
for 12 rounds if the members had left or all weights had fallen and recovered. The ledger now has each member's highest *share* in the holds, which no common factor changes, and only
a site that has dominated one of them is refused for its weight.

The history checker had followed that version. It also took any hold for a withheld sum, and permitted any refusal after two rounds without outcomes in an incomplete history.
It now derives each condition from the sites' records. With known weights it permits exactly the leader's refusals, which a test compares on random rounds.

**Cost.** The record of a withheld block has a share for each site. Sites can still dominate in turn below feature level 5, or beside fewer than K others.
A dominant site can be refused for 12 rounds if the others have left. A large site that joins during the holds holds the block once, as in 0.4.0.

**Test.** `tests/coordinator/test_dominant_sites.py`, and `tests/faults/test_masked_history.py`.
