# Four of five replicas resigned in turn

**Found by** an independent test of the core, by a model.

**Symptom.** Only one distant replica of five reached every region's workers. The others resigned 12 times, and nothing committed for 140 s.

**Cause.** A leader resigned for a follower, but the next election was open. A former leader defers for only 30 s, and the distant replica was the slowest.

**Fix.** The leader writes the follower's name into the leader key. A replica that finds its own name, with an epoch that it has not led, takes over at once.
If it does not, the others do after the leader timeout. This serves all reasons to resign for a follower: groups, accumulators, persisted chunks and the mask service.
Our first fix missed the last of these, which another independent test, by a model, showed.
The follower is drawn at random among those that qualify, so that one which cannot lead does not exclude another.

A `successor` field was rejected on paper: a replica of 0.4.0 refuses unknown fields, so it would help only after an upgrade.

**Cost.** None measured; the successor no longer waits for the leader timeout. A successor with 0.4.0 that has led before waits as it did.
The limit of three resignations in a round still applies to each replica, so a sole follower that reaches the workers but cannot lead is tried up to 12 times.

**Test.** `tests/deterministic/test_leadership_transfer.py`.
