# A counted update was reported as refused after a change of the site's policy

**Found by** an independent test of the core, by a model.

**Symptom.** After a change of `round_counts_to` or `min_contributors`, or a new mask key, the retry of a counted update raised
`UpdateRefusedError(duplicate_update)`. A resumed copy of it ended with `WithdrawnUpdateError`.

**Cause.** An update's ID covers its rounded counts and its masking parameters, so the retry had another ID, and the leader
knows an update only by its ID.

**Fix.** Updates with the same arguments share one outcome. The site stores a digest of each update's arguments in
`update-contents.json`. If another ID has the same digest, the site asks `/v1/update/find` which of its updates from that base
is accepted or committed, before it sends the retry and again after a refusal. A withdrawn update asks once, for at most 5 s.
The request has only the base's number, and changes nothing.

| Rejected option | Why |
|---|---|
| Send the logged declarations again, as for a missing base | The log is written before the request, so a declaration that the policy now forbids may never have left the site |
| Hash the unrounded counts into the ID, or keep the first ID | The server could confirm a guess of the unrounded counts |
| Ask `/v1/update` with the first ID and no counts | It finally refuses an accepted update that awaits its resend |
| Never release a masked update's ID | A withdrawn update that never counted could not be submitted again |

**Cost.** One more synced file for each update, and a new endpoint. Below feature level 5,
the retry is still refused as a duplicate. A retry that the policy itself forbids raises `PolicyError`, and is not looked up.

**Test.** `tests/cluster/test_retry_after_policy_change.py`.

**What failed.** The retry was reported as accepted as soon as the first update was. An independent test, by a model, showed that neither then counted: after a void
the first was withdrawn, and blocked the retry's persisted copy, and after a new mask key the study finished without both. The retry now waits for that round's commit or void, as in 0.4.0.

**An update that 0.4.0 encoded** has no digest. After a refusal, the site computes the retry's ID with the counts of each declaration from that base in its egress log,
and for a masked update looks it up in `masked-updates.json`, which now keeps released IDs. The unrounded counts are unknown, so equal values and steps suffice. That reads the log once for each refusal.
A leader of 0.4.0 answers only a whole declaration, which the new policy may forbid, so that case stays open.
