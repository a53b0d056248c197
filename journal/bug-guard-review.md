# The guard skipped a review, or repeated one in every round

**Found by** an independent test of the rounds, by a model. A delta of 100,000 medians was committed after two
buffer-only updates. With K = 2 and an absent third site, an honest large site voided every round.

**Cause.** Whether an update had been judged was inferred from the previous ledger's sample count, although samples also
leave during a round. Two samples gave a median only at the deadline.

**Fix.** The guard records which quantities lost their median in the round, and reviews those. A site that is one of a
block's only two earlier reporters is judged on arrival.

**Test.** `tests/coordinator/test_guard.py`.
