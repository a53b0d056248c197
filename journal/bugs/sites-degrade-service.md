# Colluding sites and floods can slow the service (open)

Listed by an independent review of the documents, by a model.

**Symptom.** Two sites that report an idle worker as unreachable have it suspended. A flood of handshakes or downloads can fill a link or a core.

**Why it remains.** From inside the cluster, a worker that hospitals cannot reach and one that they falsely report look the same while nobody else uploads; a worker that serves any site is
not suspended. A higher count of reports would leave a federation of three sites stuck behind one blocked port. Packets that fill a link have arrived before any process can refuse them, so only a firewall helps
([peer-limits.md](../peer-limits.md)).

**What failed.** Since a site's plan [avoids the workers that it reports](unreachable-worker.md), removing the suspension was tried. The simulated cases passed, but
`test_worker_that_only_sites_cannot_reach_costs_one_timeout` took 22 s against its limit of 20. Each site would also pay a timeout in every round, and the other workers
have only a fifth of their staging memory for such chunks. A blocked port is the more likely fault, and a false suspension loses nothing.

**A quorum of reports, undone.** Two of 400 sites can suspend every idle worker but one. [This patch](../alternatives/unreachable_report_quorum.patch) also required a third of the group's sites of this or the previous round.
While others wait for staging space, the admitted sites were counted instead, so a burst still cost one timeout and not one for each wave.
A majority was not chosen: the fault test above needs two reports among up to five sites to suffice. Enrolled sites were not counted, because absent ones would prevent every suspension.
Two sites still sufficed among six, in the first round, and after a version without updates.

With staggered uploads behind a blocked port, a third of the sites paid the timeout before each suspension, instead of two. In the deterministic simulation, 15 sites that started 15 s apart
needed 232 s in total for their fetches and uploads, against 111 s (one run each).

An independent test of that change, by a model, then lost updates. Two of nine sites could not reach one of two workers, whose 16 MB of each update exceeded a fifth of the other's 64 MB of staging memory.
A worker stages another's chunks only in that fifth, never on disk. Both sites stayed uncounted for four rounds and ended with `stale_base_version`, without an alert. With the suspension, they count in the first round.
The change's own test had memory for 100 updates. A lost update is worse than a false suspension, so the change was undone. A quorum first needs workers that stage such chunks on disk, within the admission's budget.

**Test.** `tests/deterministic/test_unreachable_reports.py` has the two of nine sites. `tests/known_issues/test_availability.py` shows the false suspension.
