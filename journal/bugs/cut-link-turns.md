# A cut link between two regions loses the updates of one end (open)

**Found by** two independent tests of [the blame of regions](region-blame.md), by a model.

**Symptom.** No third region could add the sums, and both ends had updates that were restricted or persisted. Those of one end became stale.
Also, one such update at the small end got the large end suspended, whose four crashed sites could not resend.

**Cause.** A suspension lasts 60 s, and the same end loses each later comparison. The choice takes every such update for lost, although most can wait for the next round.

**What failed.** With [this patch](../alternatives/alternating_link_suspension.patch) the ends took turns. A suspension that voided restricted or persisted updates ended with the round. The next round was extended for their sites, and suspended the other end.
Only such updates that could not wait, at `max_staleness` or in a sealed round, had precedence over that. Otherwise the end with fewer updates was suspended.
Both symptoms were gone in the simulation, for S of at least 1. Every round then had to find the failed link again, with two or more failed attempts.

An independent test of that change, by a model, lost two kinds of update with real processes. The earlier rule keeps both, because it suspends the other end, whose unrestricted sites resend:

| Restricted site at the smaller end | Why its update was lost |
|---|---|
| Running, with an upload of 25 s in rounds of 5 s | Its end had precedence for one round, which waited 10 s. The unfinished resend was no accepted update, so the next failure suspended that end for 60 s. |
| Crashed after its acceptance | Its update counted as one that can wait, but nobody resent it. |

Counting voided acceptances might repair the first case, but not the second: the leader cannot tell a crashed site from one that will resend.
So any turn that voids a restricted update can lose one that the earlier rule keeps. The change was undone.

**Open.** A version has the sums of only one end, so the other end is voided. That loses its restricted or persisted updates if both ends have such updates,
and a crashed site's update unless the site returns within S rounds. Only a new mechanism avoids the void, and neither was built:

| Option | Limit |
|---|---|
| Relay the sums through a third region | It needs a third region, a sum that may enter it, and a new transfer between workers. |
| Keep the suspended end's sums for the next round | A sum cannot be weighted for the new staleness, nor drop an update that is then stale. |

**Test.** The tests of a cut link in `tests/deterministic/test_region_blame.py`. The open cases are in `tests/known_issues/test_regions.py`.
