# One policy for silent workers, and a leader that survives its own load

The suspicion after 1 s, and the probes between workers, came [later](health-table.md).

## The problem

With rounds of 2 s on a loaded machine, the longest gap between versions was 10 s for a paused worker, 7 s for a paused
leader and 15 s for both. The timeouts ran one after another: 3 s for the leader, 6 s for the worker from the start of the
new term, and up to 4 s until a stalled site asked again. A worker that paused repeatedly for 4-5.5 s was suspended after
22 and 34 s, because each command counted for at most 3 s. A leader with a fifth of a core lost three terms in a row.

## Silent workers

A shorter `worker_timeout_seconds` was not an option: a worker that is wrongly lost can void a round. So there are two
thresholds with different costs. `judge_workers` in `rules/failure_policy.py` decides from all detectors' evidence.

| Verdict | After | Cost if it is wrong |
|---|---|---|
| Suspect | Half of the timeout | Its staged chunks are sent again, twice. No accumulator or persisted chunk is given up. |
| Lost | The timeout, as before | A void, if it held the last copy |

Three rules keep load from looking like a fault.

- The request must be three times slower than any recent answer of that worker. One false suspicion therefore prevents
  the next ones, for about ten minutes. The price: a worker that pauses and then dies takes the whole timeout.
- No other machine may be overdue.
- Silence is counted in the leader's own checks, not in elapsed time, so a blocked leader accuses nobody.

A pause that ends counts in full toward the 8 s, unless another machine was recently half as slow.

Followers needed no new message. Workers without a leader already register with every replica, so a new leader knows
which one has been missing, and needs only 0.5 s of its own evidence.

## What was left after the detection

In the deterministic simulation, with each fault at seven steps of a round:

| Change | Leader and worker paused: the two worst steps, seconds added |
|---|---|
| Suspects, the follower's knowledge, and a delayed reply to a stalled site | 7.8, 7.5 |
| That delay also before a term's first assignment, and finer samples of an upload's progress | 8.0, 7.5 |
| Finer samples of a fetch's progress | Below 7 at every step |

The second row was a wrong guess about the cause. The trace showed a site that got the old routing 0.5 s before the new assignment,
read its other chunks at once, and so seemed to make progress for one whole interval of 2 s. It asked again after 4 s.

Polling faster was not tried, because a site on a slow link looks stalled all the time. The leader instead holds a stall check
for up to 2 s while a worker is overdue. That works for sites of 0.3.1 too.

## The leader's renewal

| Option | Result |
|---|---|
| A heartbeat under a second key, from a thread | Followers of 0.3.1 ignore it. The leader's own requests to etcd still time out on its busy loop, which ends the term. Not built. |
| A longer leader timeout | Every real failover takes longer. |
| **etcd's client and the fenced writes on their own thread** | The same key and fence. The thread renews while the loop is late, for up to three timeouts. |

That first replaced a stuck loop after 12 s instead of 3 s. Now the thread renews only if the loop's thread has used CPU time since its last check.
A starved thread gets some, and so does one that waits for the interpreter's lock. A deadlocked one gets none, and is treated like a paused machine.
An endless busy loop cannot be told from an overload, and still takes 12 s.
A single call that holds the interpreter's lock blocks the thread too.

## Results on real processes

`benchmarks/fault_machine_loss.py`, eight times for each fault, with f8bb5e4 and 569ad80 running at the same time.
Other work raised the load average of the 32 cores from 6 to 170 meanwhile, and healthy rounds took 3.0-9.1 s.
So a difference below about 3 s is noise. Both releases counted all 1,728 updates. These are the seconds added:

| Lost node | 0.3.1, median | Maximum | Now, median | Maximum |
|---|---|---|---|---|
| Worker, killed | 0.1 | 1.8 | -0.3 | 3.0 |
| Worker, paused (silent, like a power loss) | 7.4 | 11.0 | 4.8 | 7.2 |
| Worker, partitioned | 7.3 | 10.6 | 3.5 | 7.0 |
| Leader, killed | 5.1 | 11.4 | 4.0 | 5.6 |
| Leader, paused | 3.9 | 6.7 | 4.1 | 14.6 |
| Leader, partitioned | 3.0 | 5.8 | 5.5 | 7.2 |
| Follower, paused | 0.0 | 4.7 | 0.9 | 7.7 |
| Leader and a worker, paused | 10.4 | 12.6 | 6.9 | 12.8 |

The targets are 5 s, and 7 s for the last row. Every median but the partitioned leader's meets them, and most maxima do not.
The 14.6 s of one paused leader is unexplained. An earlier series of six, with healthy rounds of 8-29 s, also had the partitioned
leader slower than in 0.3.1 (5.1 against 2.2 s), so that may be real. It needs an idle machine.

With `--overload-minutes`, the cluster and six busy processes shared two cores, beside that other work. 71 rounds in 32 minutes
had no suspicion, suspension, lost worker or failover. The run was stopped before its hour and its history check, and 0.3.1 was not run.
No fault was measured at full size.

## Known issues that this does not remove

| Issue | Why it stays |
|---|---|
| A machine that waits for its slow backup is suspended | By reasoning, not built: a reply with the fold's own time would name a machine that computes slowly, which its reconciles already do. Behind a slow link, both machines of a pair wait alike. |
| [Two sites](bugs/sites-degrade-service.md) suspend a healthy idle worker | No server can observe the sites' path. |
| All workers crash in each upload | Every verdict is relative: the last workers serve. |
| `close()` waits for a copy over a broken link; a fetch among many sites waits for a machine that only it cannot reach | Those workers answer the leader. |
| A sealed round's wait restarts after a failover | Its start would need a stored wall time. A fast clock would then end the wait early and hold blocks for every member, where the restart costs only time. |
| An update waits for one that is lost everywhere | No server can tell it from an offline one, which must count first. |
| Keys of a retired authority fill the limit | An entry does not name its authority, and all share [one value](leader-cost.md#separate-keys-for-replaced-keys-not-built). |
| A restarted majority waits for the absent node | Only that node may know that the others' disks are old. |
| A divergent member deposes Raft's leader | It needs a majority on old disks, without start markers. |

Four other availability bugs of 0.3.1 are no longer listed. Three needed release 0.3.0 or older, and the refusal of one site's sudden growth is now a stated rule of the guard.

## A repetition without other load

Was the slower recovery from a partitioned leader a regression? Four copies of `fault_machine_loss.py --repeats 1` shared 32 otherwise idle vCPUs, three times for
each commit alternately. The host was contended in the last pair. Seconds of the **whole round**: median, worst (count). Rounds with a paused follower mostly took 3 to 4 s.

| Fault | f8bb5e4 | d7e7de1 |
|---|---|---|
| Worker killed | 4.8, 5.7 (12) | 5.2, 5.8 (12) |
| Worker paused | 11.9, 12.5 (12) | 7.0, 7.4 (12) |
| Worker partitioned | 10.8, 12.4 (12) | 7.0, 7.8 (12) |
| Leader killed | 8.8, 14.1 (12) | 7.3, 12.1 (12) |
| Leader paused | 9.4, 12.8 (12) | 7.6, 9.4 (12) |
| Leader partitioned | 8.9, 9.8 (8) | 7.2, 9.1 (12) |

The regression did not recur. But the timeout of 105 s was too short: only 3 of the 24 runs reached their history check, which they passed, and too few reached the double fault.
The only healthy round was each run's slower first one, so these runs cannot decide the target for added seconds.

## The slow failovers were etcd's elections

Six traced failovers took 3.3-3.5 s each, yet some runs added 8 s. The remaining case was the loss of etcd's own leader on the same machine, which had two costs.

1. A member forwards a request to the dead leader, and it waits for its timeout of 2 s, often twice.
2. The first read after the election shows the lost coordinator's last write as a new value, which restarted the 3 s.

Now a value that is first seen after a failed read gets half of the timeout, as an unchanged one did. And a request that takes 0.25 s
polls its member's status, and fails as soon as Raft's leader changes. No timeout is shorter.
[raft_leader_loss.py](alternatives/raft_leader_loss.py) pauses Raft's leader 14 times for each cell. The rows ran side by side at a load average of 25. Seconds until the next write:

| | With the coordinator: median | Worst | Without it: median | Worst | Needless failovers |
|---|---|---|---|---|---|
| Before | 5.6 | 7.9 | 2.3 | 4.6 | 0 |
| Only the half timeout | 3.6 | 5.7 | 2.3 | 4.6 | **2** |
| **Both** | 3.7 | 4.8 | 2.3 | 3.1 | 0 |

So the first change alone would have traded stability for time: a healthy coordinator was still waiting for its lost request.

## At full size

`benchmarks/fault_full_size.py` pauses a node when 40% of `tuvara`'s 400 sites are accepted. Three runs of cad54e2e, before the change above, with 12 workers on
32 idle cores of an AMD EPYC. Every round counted all sites and was verified. f8bb5e4 was not run at this size.

| Paused | p99, s | Upload phase, s | Added to it | Resent, of 306 GB |
|---|---|---|---|---|
| Nothing | 84.6, 92.0, 84.0 | 43.6, 46.1, 44.7 | | |
| The leader | 98.0, 99.6, 84.3 | 54.9, 55.8, 45.2 | 11.3, 9.7, 0.5 | Nothing |
| A worker | 91.0, 90.4, 99.8 | 52.1, 53.1, 55.0 | 8.5, 7.0, 10.3 | 2.6-3.0 GB |

Five of the six **miss** the target of 5 s plus the resend. One traced run at scale 0.03, with 4 workers, did not reproduce the worker's
delay: it was a suspect after 3.2 s, and batches resumed after 4.1 s. The cause at full size is not traced.

## Time that one lost machine adds

`python benchmarks/fault_machine_loss.py --repeats 8` has 24 sites upload at once. When 20-70% are
accepted, those go offline and one node fails. All 1,728 updates were counted. These are the seconds
added to a healthy round's median of 6.7 s, on an AMD EPYC virtual machine with 32 cores and up to five runnable
processes for each. The model is 6 MB, so resending takes almost no time.

| Lost node | Median | Maximum |
|---|---|---|
| Worker, killed | -0.3 | 3.0 |
| Worker, paused (silent, like a power loss) | 4.8 | 7.2 |
| Worker, partitioned | 3.5 | 7.0 |
| Leader, killed | 4.0 | 5.6 |
| Leader, paused | 4.1 | 14.6 |
| Leader, partitioned | 5.5 | 7.2 |
| Follower, paused | 0.9 | 7.7 |
| Leader and a worker, paused | 6.9 | 12.8 |

### On an idle machine, against 0.3.1

Commits f8bb5e4 and d3f47dc alternated three times on 32 idle AMD EPYC cores, with `--repeats 1 --clusters 4` and new seeds, so each fault has 12 samples.
All 2,880 updates of each commit were counted. A healthy round took 3.1-4.4 s. One sample exceeds the target of 5 s, by 0.1 s.

| Lost node | 0.3.1: median | Maximum | 0.4.0: median | Maximum |
|---|---|---|---|---|
| Worker, killed | 0.9 | 1.3 | 1.0 | 1.1 |
| Worker, paused | 7.9 | 8.1 | 2.7 | 3.0 |
| Worker, partitioned | 6.4 | 7.2 | 2.8 | 3.0 |
| Leader, killed | 3.6 | 5.4 | 3.4 | 3.8 |
| Leader, paused | 4.2 | 8.1 | 3.3 | 4.3 |
| Leader, partitioned | 3.7 | 6.4 | 4.0 | 5.1 |
| Follower, paused | 0.0 | 5.1 | 0.2 | 1.4 |
| Leader and a worker, paused | 10.1 | 13.3 | 4.1 | 5.7 |
