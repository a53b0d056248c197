# One honest site held a masked block in every round

**Found by** a test of the limits that the documents admitted, by a model. With the counts 100, 100, 100 and 1,300, or
one policy with `min_contributors = 5`, the block was held in 3 of 3 rounds, although three sites alone would advance it.

**Cause.** The mask service judges all of a block's members together, and the coordinator sealed every accepted update.

**Fix.** After two holds in a row, the site sits out one round. The leader applies the service's two rules to the previous ledger, and refuses the one
site without which the block would advance. That happens at the declaration, so nothing accepted is lost and nobody
resends. The block advances in every third round, and the alert keeps asking for the lasting remedy.

| Rejected, without a trial | Why |
|---|---|
| Remove the member before each seal | It voids the round, so every site uploads twice, and it refuses an accepted update for a hold that may not recur. |
| Give the site a lower weight limit | One limit covers all of its blocks, so a rare block would silently lower its weight in the trunk. |
| Refuse the site in every round | It would never contribute to its other blocks. |

**Test.** `tests/cluster/test_secure_aggregation.py`: `test_site_that_keeps_holding_a_block_sits_out_one_round` and
`test_dominant_site_keeps_its_weight_until_the_operator_lowers_it`. `tests/known_issues/test_masked_sums.py` has the open case.

**What failed.** A second fix had the leader give the dominant site a lower weight in that block, a power of two within the site's policy. The block then advanced in every round.
It was removed before its release:

- It weakened P3. Release 0.3.0 promises the declared weight, changed only by the multiplier, the staleness and the site's registered limit, and its history checker demands that weight.
  A policy's range bounds what an operator may set. It is no consent to a weight that nobody has set.
- The limit told the site the others' total weight within a factor of two, which the threat model had excluded.
- It depended on the leader's memory and on the time of each request, and had [two faults](weight-limit-inputs.md) of its own.

**Why no fix is complete.** Take K = 3 and a block with three sites, of 1,000, 100 and 100 examples. A step needs K contributors, so it has all three. With the declared
weights, one has 83%, and the mask service withholds the sum above 80%. Any step thus breaks the dominance rule, P3 or the minimum K. With more sites, every step must omit the dominant one.
P4 has always allowed the hold, so it is the only outcome that breaks no promise. The operator can choose otherwise, with a multiplier, a weight limit or `--max-weight-share`.

Even a lower weight has a bound. The default policy refuses a weight below the count divided by 3.6, and the service withholds a sum in which one weight is over 4 times the rest.
Beyond 14.4 times, no weight satisfies both. Each rule exists because the operator could otherwise isolate an update, so only the site or the service can relax it. The same bound makes the
guard refuse a count that it would limit: the limit is 80% of the block, which 300,000 examples beside 300 miss by a factor of 70 at the policy's minimum.
If the update were accepted, it would hold the block for everyone.

**Open: sites that skip rounds.** An independent test, by a model, left an idle round after each one with updates, and the block was held in 6 of 6. The rule reads only the parent's ledger, which then has
another hold reason and no updates. No fix was built. It needs each block's last members in every ledger, and would refuse a site on weights that may be many rounds old, when the others may not report
in the round that it sits out. Each hold still raises the alert that names the lasting remedy.
