# The dashboard

## Reaching it and the metrics through mutual TLS

Every network socket requires a client certificate, but browsers make those awkward. The options were
compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Import a certificate into the browser | Also needs the authority in its trust store, and names that do not resolve. The operator's key would live in the browser. |
| A second port with a password | A socket without mutual TLS on the machines that hold the authority's key. |
| **A loopback forwarder with a one-time link** | Chosen. It forwards one read-only call. |

The session key is in local storage and is sent as a header. A cookie would reach every other port of
127.0.0.1, and would need defenses against cross-site requests. The token is in the URL's fragment.

Replicas render HTML with automatic escaping, and the page only swaps regions, so the filter and the
scroll positions survive a refresh. With 400 sites a view is 170 kB. It took 0.11-0.16 s during a round
on a heavily loaded machine, and 0.8-1.1 s for a first request, which reads the ledgers.

Screenshots of a 400-site run changed three things. All contributor counts are 0 early in a round, and
showed as 18 warnings, so the last round's count now stands beside them. A table in name order hid the
few sites that matter, so it is sorted by state and then by the oldest counted base. A hold's reason
moved into a tooltip to make room.

Prometheus can present a certificate, so it scrapes each node's usual port. A separate metrics port
would double a worker machine's ports. Its certificate has its own role, because an operator's could
also roll back the model.

## Showing what is wrong

The first page showed the leader's tables, and a trial with faults found what those lack. A killed worker
left the pool, and so the list. A new leader had no contact times, so every site was "absent". A site that
omitted a rare block was "accepted". The page counted refused sites, while `status` counted refused updates.
A request to a suspended server never failed, so the page looked live; a timer now checks the last answer's age.

Contact times, lost workers and each site's last contribution to each block have to outlive the leader.
These options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Cumulative fields in each ledger | Every version would grow for ever, and nothing is recorded while no round commits. |
| Search the ledgers backwards | A site that stopped a month ago costs 4,300 ledgers. They have no contact times. |
| Followers copy the table into memory | A restart of all replicas loses it, as does that of a single one. |
| Fenced writes to etcd | They share one lock with the commit, and an unknown outcome ends the term. |
| **Unfenced checkpoints in 64 shards, at 16 kB/s** | Chosen. No decision reads them. At worst a deposed leader overwrites a shard with an older one. |

With 4,000 sites of 12 blocks the table has 1.8 MB, so a pass takes 110 s. Recording a version in it adds
40-69 ms to that commit. A new leader also records the latest ledger. If rounds are shorter than a pass, it
can miss a contribution to an earlier one, and shows an older version for that site.

Timings with 4,000 sites, three runs each on a heavily loaded 32-core machine:

| Step | Time | Size |
|---|---|---|
| Render every row, as a filter in the browser would need | 303-641 ms | 2.1 MB |
| **Render one page of 10** | 3-4 ms; 158 ms with the templates' compilation | 9 kB |
| Decode the leader's reply | 117-462 ms | 2.9 MB |
| Classify and sort the sites | 60-364 ms | |

The last two remain, so a replica caches their result for 2 ms per site. In Chromium, with 4,000 registered but
idle sites, a filter's result appeared after a median of 81 ms (30 trials; the slowest took 538 ms).
The test bounds the number of elements, because a time limit would depend on the machine.

Screenshots corrected three guesses. Two pathology sites that had missed seven rounds were "training", because
rounds closed early and absence is measured in time; missed versions now count too. The blocks' scroll area ended
exactly at a row, which hid five blocks. Twenty sites took half of the page.

The server cannot derive a duty cycle, because a continuous site trains while it uploads. Sites report it with an
upload's completion, outside the declaration, so it changes no update ID and no ledger. Under differential privacy it
is never sent: training time depends on the sampled records.
