# A dominant site's weight limit did not start, or did not end

An independent test of secure aggregation, by a model, found two faults of the [weight limit](withheld-block.md), before its release.

| Symptom | Cause |
|---|---|
| A site whose uploads crossed a deadline got no limit, and held its block in 9 of 9 rounds. | Its weight was computed with the staleness at the acceptance, but it had applied that at the masking. |
| A site that took part in every second round kept its limit, although it no longer dominated. | It was in no ledger that preceded its requests, and an absent site always kept its limit. |

**Fix.** A limit starts only if the applied weight dominated. It lasts while the site's last count times its multiplier would, and the leader remembers that count from each ledger.

The limit was later [removed](withheld-block.md), with its tests.
