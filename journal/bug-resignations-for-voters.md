# Replicas that reached no majority of voters resigned in turn

**Found by** a model's reading of `state/votes.py` in an independent test of the core, and reproduced in the deterministic simulation.

**Symptom.** Of five replicas, four reached only the fifth, while etcd worked. With each follower as the fifth, two commits took 110, 141, 170 and over 400 s, and 3 to 13 terms.

**Cause.** The leader resigned [without a successor](bug-resignations-in-turn.md), and a failing term outlasts the 30 s for which a former leader defers.

**Fix.** A replica's reply to the periodic probe says whether a majority answers its own probes. The leader names one that does. The same four cases take 50 or 51 s, and one term.
Asking the followers at the resignation would have delayed it by the timeout of those that are unreachable.

**Cost.** None measured. Followers with 0.4.0 do not report it, so the election is then open.

**Test.** `test_only_follower_that_reaches_a_majority_of_voters_leads_the_next_term`.
