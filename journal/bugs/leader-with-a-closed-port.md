# A leader with a closed port kept its term

**Found by** an independent test of the core, by a model, with a network namespace for each machine. Release 0.4.0 has both cases.

| Fault at the leader's port | Symptom |
|---|---|
| Closed for the followers and all sites but one | It committed empty rounds. No other site could fetch or submit, because the relays failed too. |
| New connections are dropped, and established ones continue | 5 of 12 new jobs timed out after 90 s, and the others entered one round each, so their block was held. |

**Cause.** [The leader resigned](unreachable-leader.md) only if no request arrived. One site's polls, or the followers' pooled connections, hid the fault.

**Fix.** A follower's reply to the periodic probe says whether a site has asked it for a relay within 60 s. Only then does the leader have the followers open TCP connections.
If none can connect to it for 12 s, it names a successor that has connections to and from a majority. A follower can connect to that one, so it does not resign in turn.

## A regression of the first fix

A second independent test, by a model, added a fault: one follower's disk was full, or only the leader reached the mask service. A leader that committed for three of four sites resigned, and then nothing committed.
The successor could not call it to return the term. Where pooled connections remained, it could, and the two rules alternated: 6 terms in 170 s.

Now a follower counts, as the successor or in its majority, only if its status has no fault, and it reaches the mask service and each worker group that the leader reaches (`rounds/successors.py`).
These are the existing probes. They start after the 12 s, and repeat until a successor exists. Otherwise the leader stays, as in 0.4.0.

## Options rejected on paper

- Resigning whenever no follower can call the leader would depose one that every site reaches.
- A probe with a TLS handshake fails under CPU overload, and [adds to it](failover-under-overload.md). The kernel completes a TCP handshake without the process.
  It drops connections once the listen backlog is full, so a leader that finds 32 waiting at once, or stops accepting at its file limit, restarts the 12 s.
- Without the successor's majority, the leader's closed port and one dead follower would stop the commits for the sites that still reach it.

**Cost.** No further message while no site needs a relay. Otherwise one call and one TCP connection for each follower about every 4 s. A site first spends up to 16 s on its direct attempts.
Followers with 0.4.0 do not take part, so the rule needs an upgraded majority besides the leader.

**Limit.** A forwarder that accepts connections, but does not pass them on, passes this probe. Only the earlier rule, of no request at all, detects it.
Any alert, even of a slow disk, excludes a follower. The rule also finds no successor among five replicas if each follower cannot connect to the next, because it requires both directions.
A fault that begins after the transfer does not return the term.

**Test.** `tests/deterministic/test_connection_probes.py` and `tests/transport/test_port_probe.py`. Both original cases, and the three of the regression, pass on real processes. `tests/known_issues/test_successors.py` has the one-way links.
