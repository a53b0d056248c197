# Network partitions on one machine

## Problem

`LocalCluster.partition` must separate server processes, etcd members included, while sites reach
both sides. Packets must vanish rather than be refused, on open connections too, and in one
direction on request. It must work for any Linux user with no further program, and a cluster that
is never partitioned must stay fast.

## Options

| Option | Result |
|---|---|
| iptables, nftables or `tc` | Not built: needs root and a further program. |
| One network namespace per node | Not built: unprivileged user namespaces are disabled in many containers, and the caller's own process, where the sites run, cannot reach into them without root. |
| A flag in our transport | Not built: it misses etcd, and tests our idea of a partition rather than the timeouts of the real stack. |
| A drop filter (`SO_ATTACH_FILTER`) on the nodes' sockets, taken with `pidfd_getfd` | Not built: it needs ptrace rights, and a listener's filter cannot tell who sent a SYN, because all callers have one source address. |
| A relay on each advertised port | Chosen. |

## The relay

Each node advertises one port and listens on another. One process forwards between them, with a
thread per direction, and stops forwarding a direction while it is blocked. It is a process of its
own because a test's client would otherwise share an interpreter lock with it.

The caller is identified only during a partition: a `sock_diag` query gives its socket's inode, and
the descriptors of each node's process group give the owner. The first version read `/proc/net/tcp`
under a lock instead. With 34,000 sockets on the machine that took 0.1 s for each new connection,
against 0.0001 s, and cutting one worker off stalled all etcd traffic until the quorum was lost. The
table remains for sandboxes without `sock_diag`.

One plain TCP stream of 4.2 GB, three runs each, alternating with a direct connection
(2.5-3.0 GB/s), on a 32-core virtual machine with other load:

| Forwarding | GB/s | Relay CPU s per GB |
|---|---|---|
| `os.splice`, default 64 KiB pipe | 0.97-1.02 | 0.89 |
| `os.splice`, 1 MiB pipe | 1.44-1.49 | 0.61 |
| `recv_into` a 256 KiB buffer, `sendall` | 1.32-1.35 | 0.69 |
| `recv` of up to 1 MiB, `sendall` | 1.81-1.86 | 0.51 |

The first guess was `splice`, because it copies nothing. It lost to the simplest loop, and large
pipes also count against a per-user limit of 64 MiB. Streams scale with threads, since both calls
release the interpreter lock. A round trip takes about 0.15 ms longer.

A relay that always listens would turn a dead node's "connection refused" into a reset, which the
transport reports differently. So the relay shuts a listener down while its node's process has
exited, unless a partition hides that. Only the accepting thread may do so: a second `shutdown` of a
socket that no longer listens is inherited by every later connection, which then reads end-of-file.

## Differences from lost packets

- A new connection into a partition completes its TCP handshake and stalls in the TLS handshake.
- In a one-way partition the open direction keeps working, whereas real TCP would stall once its
  acknowledgements were lost. This is the harder case: requests take effect and replies are lost.
- Withheld bytes arrive immediately at the end of a partition, without retransmission backoff, even
  if their sender has closed the connection. So old commands do arrive late.
