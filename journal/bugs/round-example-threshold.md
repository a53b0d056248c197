# `join_federation` overstated its examples for the threshold

**Found by** an independent test of the site, by a model. Two sites reported 8 examples each to `finish_step`, and a block with a threshold of 512 advanced.

**Cause.** The reported examples were sent only if a block was at its limit.

**Fix.** They are sent whenever the round reported a step. A round without a step sends the examples of the progress that it offers again; otherwise the second
offer of those 16 reports would have passed. Progress that is replaced or claimed by another job takes its examples with it.

**Tests.** `test_loop_of_rounds_reports_its_examples_for_the_threshold`.
