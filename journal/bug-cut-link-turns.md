# A cut link between two regions lost the updates of one end

**Found by** two independent tests of [the blame of regions](bug-region-blame.md), by a model.

**Symptom.** No third region could add the sums, and both ends had updates that were restricted or persisted. Those of one end became stale.
Also, one such update at the small end got the large end suspended, whose four crashed sites could not resend.

**Cause.** A suspension lasted 60 s, and the same end lost each later comparison. The choice took every such update for lost, although most can wait for the next round.

**Fix.** The ends take turns. A suspension that voids restricted or persisted updates ends with the round. The next round is extended for their sites, and suspends the other end.
Only such updates that cannot wait, at `max_staleness` or in a sealed round, have precedence over that. Otherwise the end with fewer updates is suspended, as in release 0.4.0.

**Open.** A version has the sums of only one end, so the other end is voided. That loses its restricted or persisted updates if both ends have such updates at S,
and a crashed site's update unless the site returns within S rounds. The leader cannot tell a crashed site from one that will resend. Only a new mechanism avoids the void, and neither was built:

| Option | Limit |
|---|---|
| Relay the sums through a third region | It needs a third region, a sum that may enter it, and a new transfer between workers. |
| Keep the suspended end's sums for the next round | A sum cannot be weighted for the new staleness, nor drop an update that is then stale. |

**Cost.** While both ends have such updates, every round finds the failed link again, with two or more failed attempts, and each end's updates count in every second round.
Before, rounds shorter than 60 s shared that delay.

**Test.** The tests of a cut link in `tests/deterministic/test_region_blame.py`. The open cases are in `tests/known_issues/test_regions.py`.
