# Replicas that reach no majority of voters resign in turn (open)

**Found by** a model's reading of `state/votes.py` in an independent test of the core, and reproduced in the deterministic simulation.

**Symptom.** Of five replicas, four reached only the fifth, while etcd worked. With each follower as the fifth, two commits took 110, 141, 170 and over 400 s, and 3 to 13 terms.

**Cause.** The leader resigns [without a successor](resignations-in-turn.md), and a failing term outlasts the 30 s for which a former leader defers.

**Attempt, undone.** In commit d6e2afeb, a replica's reply to the periodic probe said whether a majority answered its own probes, and the leader named one that did. The same four cases took 50 or 51 s, and one term.

An independent test on real processes then filled one of three replicas' disks and closed another's port for its peers. Only the latter could commit, but no leader could call it, so it was never a candidate.
The other two answered each other's probes, and named each other every 24 s: 9 terms and no commit in 200 s. The open election commits after 32 s. A permanent stall is worse than a slow recovery.

**Not tried.** Hold an open election if a voter declined, or if the term came from a transfer and committed nothing.

**Test.** `tests/known_issues/test_successors.py`.
