# Colluding sites and floods can slow the service (open)

Listed by an independent review of the documents, by a model.

**Symptom.** Two sites that report an idle worker as unreachable have it suspended. A flood of handshakes or downloads can fill a link or a core.

**Why it remains.** From inside the cluster, a worker that hospitals cannot reach and one that they falsely report look the same while nobody else uploads; a worker that serves any site is
not suspended. A higher count of reports would leave a federation of three sites stuck behind one blocked port. Packets that fill a link have arrived before any process can refuse them, so only a firewall helps
([peer-limits.md](peer-limits.md)).

**What failed.** Since a site's plan [avoids the workers that it reports](bug-unreachable-worker.md), removing the suspension was tried. The simulated cases passed, but
`test_worker_that_only_sites_cannot_reach_costs_one_timeout` took 22 s against its limit of 20. Each site would also pay a timeout in every round, and the other workers
have only a fifth of their staging memory for such chunks. A blocked port is the more likely fault, and a false suspension loses nothing.

**Partial fix.** The reports must now also come from a third of the group's sites of this or the previous round. Before, two of 400 sites could suspend every worker but one.
While others wait for staging space, the admitted sites are counted instead, so a burst still costs one timeout and not one for each wave.
A majority was not chosen: the fault test above needs two reports among up to five sites to suffice. Enrolled sites are not counted, because absent ones would prevent every suspension.
Two sites still suffice among six, in the first round, and after a version without updates.

**Cost.** With staggered uploads behind a blocked port, a third of the sites pay the timeout before each suspension, instead of two. In the deterministic simulation, 15 sites that started 15 s apart
needed 232 s in total for their fetches and uploads, against 111 s (one run each).

**Test.** `tests/deterministic/test_unreachable_reports.py`. `tests/known_issues/test_availability.py` shows the suspension among six sites.
