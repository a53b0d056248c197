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

An independent test of that version, by a model, had 12 large sites that submit in turn: each held the block before every advance. All scenarios were then run on every version of the rule.
The table has the advances in 24 rounds, with K = 3 and, unless the row says otherwise, three sites of weight 50.

| Scenario | 0.4.0 | Every site judged | Only members judged | **Now** |
|---|---|---|---|---|
| One dominant site | 8 | 8 | 8 | 8 |
| The same, with every second round empty | 0 | 4 | 4 | 4 |
| Two dominant sites of different sizes; one beside a site with only buffers; two with 2,000 and 50 in alternation | 0 | 8 | 8 | 8 |
| That alternation beside only two others | 0 | 0 | 0 | 0 |
| Two sites with `min_contributors` 5 and 6 | 0 | 6 | 6 | 6 |
| A second large site joins in round 3 | 0 | 22 | 21 | 21 |
| All weights grow to the dominant one | 22 | 22 | 22 | 22 |
| All weights fall 100-fold and recover | 8 | 3 | 8 | 8 |
| After two holds by one site, three large sites replace all members | 22 | 9 | 22 | 22 |
| 12 large sites in turn | 0 | 8 | 1 | **8** |
| The same, each for two rounds | 6 | 8 | 6 | 6 |
| After two holds by two sites, three large sites replace all members | 22 | 9 | 22 | **20** |
| 12 sites with `min_contributors` 9 in turn | 0 | 8 | 1 | 1 |
| Five sites that all have `min_contributors` 5, one absent for two rounds | 21 | 9 | 9 | 22 |
| The same, and five more join | 22 | 9 | 22 | 22 |

Now a weight is also judged if two sites have dominated, and its site was absent from the last hold. The two bold rows have the same ledger and the same first update in round 3,
so no verdict that ignores the order of arrival is best in both. The first recurs for as long as the sites take turns, and the second ends after two rounds (see below).
The table also showed that sites with a common `min_contributors` were all refused, because each counted among the K others that would advance the block.
The record now has each member's value, and those K must meet their own policies. Sites with a high value that submit in turn still each hold the block once.

The same test showed that the checker explained two holds by updates without outcomes that were submitted after both, or that it counted in both.
Such an update must now precede the first knowledge of the version, and two holds need 2K updates, of which two can dominate.

A further independent test, by a model, had five equal large sites refused for 13 rounds after two of them had dominated: their own refusals left each round below K,
which kept the record. Absent sites are now judged only while few such rounds have followed the last hold. These are the advances in 24 rounds for each limit:

| Skipped rounds after which absent sites are still judged | 12 (before) | **1** | 0 |
|---|---|---|---|
| After two holds by two sites, three large sites replace all members | 9 | 20 | 21 |
| 12 large sites in turn | 8 | 8 | 8 |
| The same, with one empty round after each | 4 | 4 | 0 |
| The same, with two | 2 | 0 | 0 |

A limit of 0 gains one round once, but loses sites that take two rounds for an update.
That test also had two sites with `min_contributors` 5, of which one missed two rounds: the other is then refused, and the first holds the block a third time. That stays open.
Judging every site's policy would again refuse sites that have held nothing.

Judging absent sites widens P7 and its checker beyond those of 0.4.0. A last attempt to narrow it required more dominant sites first. No count is best in every row, so the rule is unchanged:

| Dominant sites after which absent ones are judged | **2** | 3 | Never |
|---|---|---|---|
| 12 large sites in turn | 8 | 6 | 1 |
| The same, with one empty round after each | 4 | 3 | 0 |
| After holds by two sites, three large sites replace all members | 20 | 22 | 22 |
| The same after three rounds of large sites in turn | 22 | 19 | 21 |

Refusing an absent site only once K small members are accepted would separate the rows, but a large site that uploads first would then always hold the block.

**What is still looser than in 0.4.0.** We ran both releases' checkers on the rounds of `test_checker_permits_exactly_the_refusals_of_the_leader`, with seeds 0-99. The leader refused 681 of 30,530 updates.

| Refusals that the checker of 0.4.0 reports | Count | Without them |
|---|---|---|
| After a round with too few contributors | 260 | A dominant site holds the block for good if every second round is empty. |
| Of a member that did not dominate the last hold alone | 208 | So do two dominant sites of different sizes, or in alternation. |
| Of a site that was absent from the last hold | 106 | Large sites that submit in turn each hold it before every advance. |

The present checker permits those 681 and no other, also without the final read that completes a history. That of 0.4.0 permits 47 others, or 170 without it. So no condition can be restored while the leader's rule stays.
P7 had omitted bounds that both enforce: the K other members, and the 12 rounds. It also said that a refused site had caused a hold. But beside three sites and a dominant one, a site with
`min_contributors = 5` is refused in round 3, although its policy was met in both holds; otherwise it would hold that round. P7 now states these conditions.

**Cost.** The record of a withheld block has a share for each site. Sites can still dominate in turn below feature level 5, or beside fewer than K others.
The refusal of a site that has held the block can last for 13 rounds if the others have left or are refused too. A large site that joins after holds by a single site holds the block once, as in 0.4.0.

**Test.** `tests/coordinator/test_dominant_sites.py`, and `tests/faults/test_masked_history.py`.
