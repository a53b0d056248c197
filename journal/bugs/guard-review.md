# The guard skipped a review, or repeated one in every round

**Found by** an independent test of the rounds, by a model. A delta of 100,000 medians was committed after two
buffer-only updates. With K = 2 and an absent third site, an honest large site voided every round.

**Cause.** Whether an update had been judged was inferred from the previous ledger's sample count, although samples also
leave during a round. Two samples gave a median only at the deadline.

**Fix.** The guard records which quantities lost their median in the round, and reviews those.

**What failed** for the void in every round. Judging one of a block's only two earlier reporters on arrival removed it, but
that verdict was final. An independent review, by a model, showed that a site then counted with 400 of its 30,000
examples although two equally large sites reported later. A wrong weight is worse than a void, so that was undone.

**Second fix.** Such a count is limited on arrival, but provisionally: the review at the deadline computes the limit
again, and voids the round only if it is lifted, or if a third site has changed it. The ledger's parent identifies these
updates, so a new leader reviews them too. No refusal is provisional. Another independent test, by a model, found that a leader
of 0.3.0 committed such a limit, and that a changed count of the smaller site left it at 44% or 95%. It now needs feature
level 3, and an error of over 20% is corrected too.

**Test.** `tests/coordinator/test_guard.py`.
