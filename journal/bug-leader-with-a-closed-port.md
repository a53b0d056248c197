# A leader with a closed port kept its term

**Found by** an independent test of the core, by a model, with a network namespace for each machine. Release 0.4.0 has both cases.

| Fault at the leader's port | Symptom |
|---|---|
| Closed for the followers and all sites but one | It committed empty rounds. No other site could fetch or submit, because the relays failed too. |
| New connections are dropped, and established ones continue | 5 of 12 new jobs timed out after 90 s, and the others entered one round each, so their block was held. |

**Cause.** [The leader resigned](bug-unreachable-leader.md) only if no request arrived. One site's polls, or the followers' pooled connections, hid the fault.

**Fix.** A follower's reply to the periodic probe says whether a site has asked it for a relay within 60 s. Only then does the leader have the followers open TCP connections.
If none can connect to it for 12 s, it names a successor that has connections to and from a majority. That one gets its votes, and a follower can connect to it, so it does not resign in turn.

## Options rejected on paper

- Resigning whenever no follower can call the leader would depose one that every site reaches.
- A probe with a TLS handshake fails under CPU overload, and [adds to it](bug-failover-under-overload.md). The kernel completes a TCP handshake without the process.
  It drops connections once the listen backlog is full, so a leader that finds 32 waiting at once, or stops accepting at its file limit, restarts the 12 s.
- Without the successor's majority, the leader's closed port and one dead follower would stop the commits for the sites that still reach it.

**Cost.** No further message while no site needs a relay. Otherwise one call and one TCP connection for each follower about every 4 s. A site first spends up to 16 s on its direct attempts.
Followers with 0.4.0 do not take part, so the rule needs an upgraded majority besides the leader.

**Limit.** A forwarder that accepts connections, but does not pass them on, passes this probe. Only the earlier rule, of no request at all, detects it.

**Test.** `tests/deterministic/test_connection_probes.py` and `tests/transport/test_port_probe.py`. Both original cases pass on real processes.
