# Host names, gateways and containers

Five cases failed outside a single machine. `tests/networks` has them, each in its own network namespace with a name server.

## A slow name server

With the first of two name servers down, each lookup takes 5 s. Each connection had its own lookup inside the caller's timeout, which is 1 s
between the etcd supervisors, and discarded the late answer. A restarted replica never rejoined.

| Option | Verdict |
|---|---|
| Leave the lookup out of the timeout | Every new connection would take 5 s, also those that decide a failover. Not built. |
| Cache answers for a fixed time | `getaddrinfo` gives no TTL, and a restarted pod would be unreachable for that time. Not built. |
| **Always ask, and use the last answer after 0.1 s or a failure** | Kept. A late answer serves the next attempt. A name that no longer exists loses its answer. |

The lookups have their own daemon threads. On the event loop's executor, they would occupy the threads of a replica's disk.
`health` and `site check` make single attempts, and reported healthy nodes as down; they now wait for the lookup first.

etcd resolves its peers' names itself, and its dial timeout is below 5 s. Three new members still formed a quorum, after 16 s in one run, probably because Go shares a lookup between overlapping dials.

## Several addresses

Happy Eyeballs chose an address by the TCP handshake, which a gateway without a backend completes. Racing whole TLS handshakes would open two
connections on every path above 125 ms, against a hospital's connection limit. So the addresses are tried in turn, and one counts only once TLS has succeeded.
An address is deferred only after a timeout: a quick failure may be that of the node behind it, and must not send other connections to a silent gateway.

## The gateway

**A wrong guess:** that a `resolvers` section suffices. HAProxy's resolver applies no search domains, which the manual's Kubernetes names need, and does not read
`/etc/hosts`. It disables a server whose name it does not find. So each node has one server for each full name, and a last one with libc's address.

## Limits of a cgroup

`blockfed.resources` takes the lowest limit of a process's cgroup and its ancestors. A memory limit without a CPU quota also bounds the process count,
because 64 idle worker processes alone take 7 GB. etcd gets `GOMAXPROCS`, because Go before 1.25 ignores the quota.
