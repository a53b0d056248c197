# One machine or link voided a healthy region, and a broken region was never given up

**Found by** independent tests of regions, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| One worker machine without a route to other regions got a healthy region voided in each round. Its persisted updates became stale. | A failed transfer between groups named only the groups, and the one with fewer updates was suspended. | `workers/group_links.py` records both machines. Once no root avoids a link, it suspends the machine that the round's failures share. A group is given up only if they share none, or that machine is its only one. |
| A failed link of the leader's region voided the other end, although the third region reached both. | The leader's view alone decided. | Before it gives a group up, and every 10 s afterwards, the leader asks its followers. It resigns for one that reaches strictly more groups, including all of its own, so leaders cannot alternate. |
| A region whose workers crashed in each commit stopped all rounds. | A group's last workers are exempt from suspensions. | Once all of them are in a crash loop and one restarts after a failed step, the group is suspended while another serves. |
| A region with budgets below one update, or a subgroup that a site could not reach, kept its uploads. | The choice of a group ignored both. | Such a group is the site's last resort. It is not given up, because a restricted site may have no other. |

The random schedules had excused every void once a node fault was on. Most now end with a lasting fault of one machine, of the link between two, or
of the link between two regions, and excuse no void during it. Before the fixes, 4 of the first 30 seeds failed; afterwards none of 180, of which 84 had such a fault.

A probe of every pair of machines would name the faulty one sooner. It was rejected on paper: it needs a new endpoint, and misses a link that drops only large transfers.

A wrong guess was that a revoked worker, which keeps registering, would make a follower seem better. Followers refuse it first, so the filter for it was removed.

**Cost.** The commit that finds a faulty machine still fails two to four times first, and twice or less after each suspension. Two regions whose whole link fails
may lose two more attempts to the suspension of machines. A failed link at the leader costs one or two elections. Followers of 0.4.0 report no groups.

**Test.** `tests/deterministic/test_region_blame.py`, and `python -m tests.deterministic --regions`.

## A cut link beside a restricted update

**Found by** an independent test of these fixes, by a model. A restricted sum below K can be added only in its own region, so no third region avoids the link.
The end with fewer updates was suspended, and its restricted update became stale, although the other end's sites could have resent elsewhere.
Now the end with fewer updates that cannot be resent elsewhere is suspended. A first rule counted only restricted updates, and in a run of real processes lost
three exited sites' persisted updates to save one, so those count too. **Cost:** more sites may resend.

**Open.** If both ends have such updates, as in the original case, one side's can become stale. [Taking turns](cut-link-turns.md) was tried and undone.
