# A refused outlier was resumed

**Found by** an independent test of the site, by a model. After `blockfed fetch`, the next job resumed 10,000 refused steps, and was refused too.

**Cause.** Any client resumes the outbox, so `fetch` received the refusal. Without an outcome, an unchanged block looks held.

**Fix.** The site directory lists the last refused update IDs. Asking the leader would need the declaration, which leaves with the outbox entry.

**Tests.** `test_refusal_that_another_client_received_drops_the_progress`.
