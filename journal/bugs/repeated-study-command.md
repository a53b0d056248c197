# `study finish` undid later commands, and `study resume` had no effect

**Found by** independent tests of a whole study and of the core under load, by a model.

**Symptom.** A waiting finish ended a later pause or resumption within 5 s. `study resume` returned 0 during a pause, or if a round had just committed, and changed nothing.

**Cause.** One request was both the command and its poll. It returned early for any version with the requested state, even one that had always had it.

**Fix.** From feature level 5, the operator marks its polls, which only read, and fail if a later command prevents their commit. Only a version that differs from its parent
counts as the result of an earlier attempt. A request that changes the state is acknowledged at once, so a failover rarely repeats it.

Three related faults of voided updates:

| Symptom | Fix |
|---|---|
| A revoked key's voided update counted after its site joined again | Its refusal is stored before the registry changes or the acceptance expires. Storing it only at the revocation would miss a void that follows. |
| A finish waited for an update that its site had dropped | It skips withdrawn ones. That alone left the round's extension of up to 120 s, which now ends with the refusal of the site's next update. A new leader learns of the withdrawal only from the site's next request. |
| At feature level 3, a second void overwrote a site's first acceptance | Further ones have a key prefix that 0.3.1 does not read |

**Cost.** One more request for each command, and one more concurrent read at a term's start. An operator of 0.4.0 still repeats its command.

**Test.** `tests/control/test_study_commands.py`, `tests/deterministic/test_study_end.py`, `tests/coordinator/test_lifecycle.py`.
