# A command outlasted its `--timeout`

Found by an independent test of the client, by a model.

**Symptom.** With a paused leader or dead workers, `blockfed submit --timeout 6` ended after 27 to 38 s.

**Cause.** `fetch`, `submit` and `report` closed their client without a timeout.

**Fix.** They pass it to `close`. An update that is not persisted in time stays in the outbox, with a warning.

**Wrong guess.** An [earlier review](../review-site-and-loops.md) ruled this out from one outage, in which the persistence gave up by itself.

**Test.** `test_timeout_also_limits_the_persistence_at_the_end`.
