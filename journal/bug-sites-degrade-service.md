# Colluding sites and floods can slow the service (open)

Listed by an independent review of the documents, by a model.

**Symptom.** Two sites that report an idle worker as unreachable have it suspended. A flood of handshakes or downloads can fill a link or a core.

**Why it remains.** From inside the cluster, a worker that hospitals cannot reach and one that they falsely report look the same while nobody else uploads; a worker that serves any site is
not suspended. A higher count of reports would leave a federation of three sites stuck behind one blocked port. Packets that fill a link have arrived before any process can refuse them, so only a firewall helps
([peer-limits.md](peer-limits.md)).

**What failed.** Since a site's plan [avoids the workers that it reports](bug-unreachable-worker.md), removing the suspension was tried. The simulated cases passed, but
`test_worker_that_only_sites_cannot_reach_costs_one_timeout` took 22 s against its limit of 20. Each site would also pay a timeout in every round, and the other workers
have only a fifth of their staging memory for such chunks. A blocked port is the more likely fault, and a false suspension loses nothing.

**Test.** `tests/known_issues/test_availability.py` shows the suspension.
