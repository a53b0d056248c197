# An excluded region could derive a restricted update

**Found by** an independent test of the recorded server bugs, by a model.

**Symptom.** With three sites in us and one with `allowed_regions = ["eu"]`, us computed that site's delta from the version and its
own uploads. After the loss of eu during a commit, it also did so from the crossed sum and the updates that fell back to it.

**Cause.** The rule counted the sites in a sum. Secrecy depends on what the reader knows already, and every version reaches every server.

**Fix.** The site sends no restricted, unmasked update while the leader lists a worker or a replica outside its regions, or one without a known region.
It asks before the declaration and again for each plan. `allow_unmasked_sums = true` turns that off, and **both derivations remain for such sites** and for sites of 0.4.0.

| Option | Result |
|---|---|
| [Covers](../region-covers.md): more counts of sites | Closed one of three leaks, and one restricted site held the block for all. |
| Check only each plan | Rejected on paper: every refused site would keep a grant, and with it staging memory. |
| Check only before the declaration | Rejected on paper: a resumed update could not learn that it was committed, and a region could appear while it waits. |
| Infer the servers from the list of a 0.4.0 leader | Rejected: it omits workers without a region. Such a leader causes the error too. |

**Cost.** Such sites stop on purpose until they choose a remedy. One that passes the check makes three small requests for each update.
A region that is added after an acceptance still gets that round's version.

**Test.** `tests/privacy/egress/test_allowed_regions.py`. `tests/known_issues/test_regions.py` shows both derivations with the key.
