# Running etcd members unattended

Figures are from one shared 32-core machine, on loopback with mutual TLS, with etcd 3.4.16 unless
stated. Faults are SIGKILL and directory copies; the loss of unsynced writes was not tested.

## The problem

Raft assumes that a voter never forgets, and etcd does not check it. With plain etcd 3.4.16 and
3.5.16 this sequence loses an acknowledged write:

1. B is down. A and C acknowledge `v2`, then stop.
2. C restarts from an old copy of its disk, or empty. B restarts. They elect a leader and read `v1`.
3. A restarts without an error. Linearizable reads now return `v2` on A and `v1` on B and C.

## Options

| Option | Result |
|---|---|
| Rely on etcd's `tocommit` panic | It occurs only under the leader that knew the member's progress. After the next election the member starts as a voter. |
| `--experimental-initial-corrupt-check` | Passed in the diverged state. |
| Periodic corruption check | Raises an alarm afterwards, and blocks writes but not reads. Kept as the last check; `EtcdStore` also refuses reads under it. |
| Rejoin as a learner at every restart | Cannot restart after all members lose power. |
| Wait for all members at every restart | Safe, but one lost machine then blocks every restart. |
| **Generations witnessed by peers** | Chosen. |

Each disk has an identity file with a random ID and a generation. The generation is synced and then
sent to the peers, before etcd starts and every 0.5 s while it runs. Peers store the maximum and
pass it on. A disk whose generation is below one that a peer has seen is outdated. An outdated or
empty member asks a peer's supervisor to prove a quorum, remove it and add it as a learner, so
etcd's client port can stay on loopback. `startup.py` holds the decision.

The prototype advanced the generation only while etcd ran, once a second, so "stop, copy, run
briefly, restore" went undetected. Advancing it before the start closes that case.

## The grace period

If a peer is absent, it may be the only witness. A restart therefore waits 30 s for it, counted from
when a majority answers: counted from process start, a member that had waited alone would have no
grace period left when the second member returned. The wait is skipped if:

- a majority of the other members answer, since one of them was in every quorum;
- only etcd restarted, under a supervisor that has already verified the disk;
- a peer saw this disk's generations advance, without a gap, after the absent member went down.

The first version of the last rule accepted any higher generation. A peer that had been cut off from
both other members would then have confirmed an outdated disk; `test_peers.py` has the case.
"The peer has been running throughout" is not a substitute: two members that stop at once look like
a partition to the third. So if two of three crash together and one returns, the outage lasts 30 s.

Still undetectable before the start:

- an outdated disk whose only witnesses, [workers and sites included](witnesses.md), stay absent beyond the
  grace period;
- a copy taken after the last generation that reached a peer (0.5 s, or 1.5 s while a peer times out);
- etcd's data restored without the identity file, unless the `tocommit` panic exposes it;
- all disks restored or wiped together, which includes any single-member cluster;
- a disk that ignores fsync.

## A crash during the first start

The bootstrap test once ended with three running members and no leader. Their databases listed no
member. etcd creates its log before it writes the founding entries, and restarts from a log without
them as a member of nothing. Truncating the logs to that state reproduces the hang. Such a log now
counts as absent: it holds no vote, so its founder discards it and starts again.

## Start time

Three plain etcd processes started at the same instant blocked for 1-2 s in 7 of 10 trials: each
opens its peer port, then queries the others with a 1 s timeout before it serves that port. Founders
therefore start in name order. We expected this to save a second, but under the supervisors the gain
is within noise, because the identity exchange already staggers them: first write after a median of
0.86 s (0.62-1.56) with the order and 1.11 s (0.55-1.76) without, 15 alternating trials each. It
stays, because nothing else guarantees the stagger.

| 3 members, heartbeat 100 ms, election timeout 1.5 s, 5 trials | Seconds |
|---|---|
| One member restarts, until it serves a read | 0.2-0.3 |
| All restart, until the first write | 0.7-1.0 |
| Leader killed, until a write through another member (2 s client timeout) | 2.1 in four, 4.2 in one |

A single member waited a full election timeout after each restart, so it uses 100 ms instead.

## Random faults under load

`python -m tests.metadata.soak NAMES SEED 240` damages a random minority, or kills all members, while
each member increments one counter. Compaction, defragmentation and the corruption check run every
few seconds or faster. There were 145 faults and 42,088 acknowledged writes, with no lost or
repeated increment and no false corruption alarm. Median / maximum seconds until all members vote:

| Fault | 3 members | 5 members | 5 members, etcd 3.5.16 |
|---|---|---|---|
| Crash | 0.3 / 2.5 | 0.5 / 0.7 | 0.6 / 1.9 |
| All members killed | 1.0 / 1.5 | 1.2 / 1.5 | 1.3 / 1.9 |
| Wiped disk | 0.5 / 12.4 | 8.5 / 12.7 | 6.7 / 17.3 |
| Restored disk | 0.5 / 8.5 | 5.1 / 9.5 | 8.5 / 17.5 |
| Wiped, then killed three times while rejoining | 0.5 / 10.3 | 4.8 / 17.2 | 8.5 / 17.5 |

In the slow rejoins that we inspected, the learner's first proposal, which publishes its name, timed
out inside etcd after 8 s (5 s plus two election timeouts) and its retry succeeded at once. etcd
allows one learner, so two rejoins add up. The other members keep their quorum meanwhile.

## Other findings

- On a really full 200 MB file system, the member retried, and served again 0.8 s after space was
  freed, with its own data.
- `--force-new-cluster` is never automatic, and it is lossy: on a member killed right after a write,
  it dropped that acknowledged write in 2 of 2 trials. Run once on the survivor's `data` directory,
  it does let two wiped members rejoin unattended, in 3-4 s.
- The gateway of 3.4.16 limits a reply to 4 MiB. A fixed page size is either slow for 20,000 small
  keys or too large for 1 MB values, so each page is sized from the previous one.
- Defragmentation takes turns by wall clock instead of a lock key, which could not be written under
  a NOSPACE alarm. Clock skew can only make two pauses overlap.
- The tests pass on 3.4.16, 3.4.23 and 3.5.16. The flag names for 3.6 and later were not run.
