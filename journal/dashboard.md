# Reaching the dashboard and the metrics through mutual TLS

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
