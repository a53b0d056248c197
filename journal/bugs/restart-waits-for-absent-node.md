# A restarted majority waits for the absent node (open)

Found by fault runs, and listed by an independent review of the documents, by a model.

**Symptom.** Two replicas that restart while the third is down wait 30 s before they commit. Two mask nodes wait until the third returns.

**Why it remains.** Let A and C acknowledge a write while B is down, and let A return from an older disk while C is down. A and B then hold exactly the bytes that they would
hold had the write never happened, so no rule on those disks tells the two histories apart. Only C or a witness can. The replicas wait 30 s for one, and the workers' and sites' attestations cover the rest.
The mask service has no such witness, and a forgotten seal reveals an update, which cannot be undone ([mask-service.md](../mask-service.md)).

**Test.** `tests/known_issues/test_availability.py`.
