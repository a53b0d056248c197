# An unchanged tensor added noise to the others' masked sum

**Found by** a review of the recorded limits, by a model. The expected failure for this noise had been deleted with the support of release 0.3.0.

**Symptom.** Two sites changed a tensor by 0.6 units, and a third left it unchanged. Every one of the mean's 3,500 values was off by over 10%, some by 100%.

**Cause.** A site widened a tensor's chunks only if its largest value was above 0 and below 32 units. One narrow member makes a sum narrow.

**Fix.** An unchanged tensor is widened too. The exception had spared frozen tables, which belong in `model.constants`.

**Cost.** Where the leader announces narrow chunks, a site with an unchanged tensor masks twice, and uploads 8 instead of 4 bytes for each value of that tensor's group.
With the default capacity and equal limits, the leader announces none below 257 sites. Not timed.

**Test.** `test_each_value_below_one_unit_is_kept_beside_an_unchanged_tensor`. One case of `test_site_wide_chunks.py` required the narrow upload, and now requires the wide one.
