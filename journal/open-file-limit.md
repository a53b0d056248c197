# A node at its limit on open files

With 10,000 sites and a limit of 20,000, the leader exited with `Too many open files`. It accepted connections until `accept`
failed, and its next access to the disk was fatal. 70 sites and a limit of 64 reproduce this.

## Decision

The highest quarter of the descriptors, at most 2,048, is a reserve (`transport/file_limit.py`). A count of connections would miss spill
files, outgoing connections and a second listener. POSIX allocates the lowest free descriptor, so its number covers them all in O(1).

- A peer's role is known only after the handshake, so the reserve's lower half is accepted. Nodes and operators are served there. A site gets
  `unavailable`, which it retries. A closed connection would instead make it ask a follower to relay, over another of the leader's descriptors.
- In the upper half nothing is accepted. Connections wait in the listen backlog, and handshakes older than 3 s are closed.
- While sites are refused, each sweep closes the connections that have been idle longest.

## What failed

Closing idle connections was not enough. An accepted site polls for its outcome without a pause, so its connection is never idle. With 70 sites, a
limit of 64 and rounds that wait for every site, the test was stopped unfinished after 115 s. Now, at the limit, a connection is closed after a request of
3 s or more, and its site is refused for 2 s, since it would otherwise reconnect first. Two such rounds then counted all 70 sites, in 93 s.

A node at its limit is therefore slow, and the log still asks for a higher one. The reserve does not bound the node's own files or relayed calls.
Refused sites are not queued, so their wait has no bound. With 150 sites, three replicas and two workers, each node limited to 128, on an overloaded machine,
six versions committed and no node logged an error, but at least one site waited over 90 s for its outcome.

## An independent check

120 sites repeated a fetch, a submission and a wait for 90 s, against one replica with a limit of 128. A round closed every 10 s, with S = 3, on an overloaded machine.
No site starved: 106 counted twice and 14 once, and no call failed. A cycle took 53 s at the median and at most 81 s. The sites' warnings named the limit.
`status` had no alert for it, and now has one for a replica. A queue of refused sites was not built: it would bound the wait, but not shorten it, and a higher limit removes it.

The queue was [added later](bugs/starvation-at-file-limit.md).
