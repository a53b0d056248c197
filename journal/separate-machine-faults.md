# Faults on separate machines

A local fault run kills processes, which loses no written data, and it has one clock and one kernel.
This run tested what that leaves out: `fsync`, lost machines, a real network and skewed clocks.

## Set-up

Commit 6276369 ran for 23 minutes on ten virtual machines: three replicas, four worker machines with
two processes each, and three for sites. Each had 4 cores, except the simulator's with 8. A power
loss killed a machine's processes and dropped its unsynced writes. Traffic passed through tunnels, so
the times say little about throughput.

The checker's probe model and `tuvara-day` need different schemas, so two federations ran side by
side on the same machines, on different ports, and each server fault hit both:

- **Probe:** `python -m blockfed.testing.faults`, with 16 recorded sites on two machines, an
  observer, one-second rounds and 200 retained versions.
- **Day:** `blockfed simulate tuvara-day --scale 0.002 --round-seconds 20`, with 400 sites and 0.8 GB
  each way per round, in two runs of 22 and 32 rounds. A few faults fell between or after them.

Most faults were drawn at random, lasted up to 12 s, and began 2-6 s after the previous one ended,
so many hit a recovery in progress.

| Fault | Count |
|---|---|
| Power loss of the leader during a commit | 4 |
| Power loss of one replica, of two, of all three | 6, 1, 4 |
| Power loss of one worker machine, of all four | 8, 1 |
| Power loss of all seven servers | 6 |
| Power loss of a machine with six recorded sites | 5 |
| A replica and a worker machine destroyed together, then replaced by empty ones | 2 |
| Partition: a minority or a worker machine cut off, a worker from the sites only, no majority | 12, 1, 1 |
| One-way partition | 13 |
| Pause of one server, of all | 6, 1 |
| Slow disk: one replica at 30 operations per second, all at 100 | 3, 8 |
| 15% packet loss with 100 ms of delay, duplication and reordering | 10 |
| Clock steps of 1-6 hours, forwards and backwards | 10 |
| **Total** | **102** |

A commit is too short to hit by chance. A script made the chosen replica lead the probe federation,
watched its directory for a temporary chunk file or a candidate record, and stopped its processes at
that instant; the power loss followed. One loss of all replicas and one of all servers began that
way too.

## Results

- **The history checker found no violation** and no hang in 935 versions, 8,598 updates (7,788
  committed and 810 refused, all with cause) and 9,314 fetches.
- All 54 `tuvara-day` versions matched the simulator's float64 reference in every element.
- Afterwards `blockfed version verify` passed on every replica of both federations.
- The replaced replica rejoined from its unchanged directory with no data and no operator command.
  It was healthy 34 s after its start, with 200 versions copied.
- The longest time without a commit was 25 s, of which 18 s were the outage itself.

In seven intervals a client asked each replica for the latest version up to ten times a second:

| Without a majority | Observed | Answers from that side | Commits |
|---|---|---|---|
| One replica, two-way | 15 s, 13 s | 0 | One each second |
| One replica, one-way | 15 s, 13 s | 0 | One each second, from at most 7 s after the cut |
| One replica and a worker machine | 15 s | 0 | None for 13.6 s, then one each second |
| All, by a partition | 13 s | 0 | None; resumed 5.9 s after the heal |
| All, by a power loss of two | 7 s | 0 | None; resumed 9.6 s after their restart |

So the majority commits in every round only once it has noticed the cut. With one-second rounds that
skips several; with the default of 600 s it delays one.

## Bugs that the logs showed

None broke a promise, so the checker passed them. Each has a fix and a regression test. The fixes
were not run on separate machines again.

1. **Healthy workers were suspended after a power loss.** Sites reported the failures that they had
   seen against the previous process at the same address, and a new member counted as idle since
   time zero. Up to three of four machines lost a process within 3 s of the election, and sites
   resent the chunks that moved. Idle time now starts at the registration.
2. **A catching-up replica logged an error for 19 versions** that had left retention during its
   copy. The alert now considers only versions that are still retained.
3. **The simulator reported about 100 missed sites in every round after one bad round**, although
   about 365 sites were counted in each. A late site that learned its outcome before the next
   round was announced started the round that had just ended, and stayed one behind. It now skips
   that round. A unit test shows this race; I infer that it was the cause, because a run on loopback
   with 26 late sites did not reproduce the symptom.

## Costs that remain

- One `tuvara-day` version had no update. All workers lost power as an overdue round was closing,
  and their restart used up its extension, which is 10 s for a 20 s round. The sites resent into the
  next rounds. The extension does not restart at a void, so that repeated voids cannot stall a round.
- A round that follows a late commit keeps the schedule, so it can be short: one lasted 3 s and
  counted 56 sites.
- The latest commit came 73 s after its deadline, across three power losses of all servers.

## Not covered

Five replicas, an old or full disk and corruption ran only locally. No control run removed `fsync`
to show that these power losses would expose it. No clock stayed wrong for more than a few seconds.

## The delay of each single fault

`tests/deterministic/test_fault_delay.py` stops one machine at each of seven steps, in virtual time with the default timeouts.
Transfers take almost no time there, so it shows only the timeouts. A lost leader added 2.3-4.5 s, a follower up to 1.3 s,
and a worker 5.5-8.8 s, but 9.8-10.5 s during the download: a fetch waited for its stream's timeout, although the leader had
replaced the worker after 6 s. A stalled fetch now asks the leader every 2 s, like an upload, and those cases add 6.8-9.0 s.
These figures include about 1 s of noise from the sites' training times.

With shorter training, one paused leader added 13.3 s. Until its first assignment, its successor offered versions without a
routing. Sites then read from the replicas, one of them from the paused one. At full size, every site that asked in that
interval would have shared two replicas. A new leader now offers the stored placement.

Six further seeds found a third cause, in 2 of 84 faults of the leader, which added 11.5 and 11.8 s. A follower reported the
election before the winner had the reply to its own transaction. The winner referred the site to the lost leader, for a
timeout of 8 s. A request now waits for a running takeover. Nine seeds then gave 126 faults of each role: a worker added
5.8-8.5 s, the leader 3.2-4.5 s and a follower at most 0.5 s.

## Totals

With release 0.1.0 on twelve virtual machines, 37 faults and 363 killed site processes showed no violation in 1,321 versions
and 9,498 updates: 15 power losses that dropped unsynced writes (3 of a site machine, 2 of every machine at
once), 8 partitions, 4 pauses, 3 full file systems, 3 slow links or disks, 3 old or empty disks, and a
destroyed leader that an empty machine replaced. Three federations shared the machines: 40 MB on five replicas,
320 MB, and one in int8. The longest wait for a version was 42 s, including the outages. A control whose
replicas skip `fsync` failed the check at its first power loss.
