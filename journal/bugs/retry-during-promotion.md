# A retry was refused while its fallback was promoted

Found by an independent test of secure aggregation, by a model. No release had it.

**Symptom.** About 1 in 20 repeats of `submit_update` in a new process raised `invalid_envelope` for content that the next version counted.

**Cause.** The retry's draft took the first masking's ID, and the resumed update then moved to its [fallback](fallback-masking.md). The draft got the first ID's stored refusal.

**Fix.** `submit_update` also repeats once if the content now has the fallback's ID. That repeat joins the fallback.

**Rejected, by reasoning.** Letting the refused task wait for the fallback's outcome: `close` would then try to persist a refused update.

**Test.** `test_retry_that_overlaps_the_promotion_of_its_fallback_counts_once`.
