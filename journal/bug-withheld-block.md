# One honest site held a masked block in every round

**Found by** a test of the limits that the documents admitted, by a model. With the counts 100, 100, 100 and 1,300, or
one policy with `min_contributors = 5`, the block was held in 3 of 3 rounds, although three sites alone would advance it.

**Cause.** The mask service judges all of a block's members together, and the coordinator sealed every accepted update.

**Fix.** After two holds in a row, the leader gives a dominant site a weight limit for that block alone, and the site applies it down to its
policy's minimum. The block then advances in every round, with that site, also if it has only K sites. The limit is a power of two, because the exact
value would tell the site the others' counts.

The first fix is now the fallback, for an older site, a larger difference or a policy's `min_contributors`. The leader applies the service's two rules to the previous ledger, and refuses the one
site without which the block would advance. That happens at the declaration, so nothing accepted is lost and nobody
resends. The block advances in every third round, and the alert keeps asking for the lasting remedy.

| Rejected, without a trial | Why |
|---|---|
| Remove the member before each seal | It voids the round, so every site uploads twice, and it refuses an accepted update for a hold that may not recur. |
| Give the site a lower weight limit | One limit covers all of its blocks, so a rare block would silently lower its weight in the trunk. |
| Refuse the site in every round | It would never contribute to its other blocks. |

**Test.** `tests/cluster/test_secure_aggregation.py`: `test_dominant_site_is_limited_for_as_long_as_it_dominates` and
`test_site_that_keeps_holding_a_block_sits_out_one_round`.

**What cannot be fixed.** The default policy refuses a weight below the count divided by 3.6, and the service withholds a sum in which one weight is over 4 times the rest.
Beyond 14.4 times, no weight satisfies both. Each rule exists because the operator could otherwise isolate an update, so only the site or the service can relax it. The same bound makes the
guard refuse a count that it would limit: the limit is 80% of the block, which 300,000 examples beside 300 miss by a factor of 70 at the policy's minimum.
If the update were accepted, it would hold the block for everyone.
