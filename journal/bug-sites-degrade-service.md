# Colluding sites and floods can slow the service (open)

Listed by an independent review of the documents, by a model.

**Symptom.** Two sites that report an idle worker as unreachable have it suspended. A flood of handshakes or downloads can fill a link or a core.

**Why it remains.** From inside the cluster, a worker that hospitals cannot reach and one that they falsely report look the same while nobody else uploads; a worker that serves any site is
not suspended. A higher count of reports would leave a federation of three sites stuck behind one blocked port. Packets that fill a link have arrived before any process can refuse them, so only a firewall helps
([peer-limits.md](peer-limits.md)).

**Test.** `tests/known_issues/test_availability.py` shows the suspension.
