# Aggregation groups: the coordinator

**Problem.** Every site talked to every worker. With 60 sites in three regions, about 50 M crossed regions in a round,
where M is the model's float32 size. The loss of one region voided the whole round, and 58-67% of the uploads were resent.

**Decision.** One leader and one round, with a `WorkerGroup` for each region, or several. A group has its own pool,
placement, admission, uploads and last batch IDs. A federation without regions is the group `""`, on the same code.
Regional leaders were not built: K, duplicates and the seal would each need a distributed decision.
[region-choice.md](region-choice.md) has the site's side. Later fixes changed [the roots](bugs/region-tensors.md) and [the response to faults](bugs/region-blame.md).

## What stays global

`UpdateTable` has one upload and one accepted update for each site, whichever group holds it. A move removes the upload,
so the new one has a new ID. All groups append to one log of batches, and a void record names its groups. K, thresholds,
weights and the guard read that log, and did not change.

## Scheduling

`RoundScheduler` makes every decision in one synchronous function. It hands an assignment or a batch to an idle
`GroupScheduler`, and runs a commit, a rollback, an extension or a revocation only while all groups are idle. The other
design, a loop and a lock for each group, was rejected on paper: each loop would fix the cutoff and check the barrier
again after every lock.

## The reduction

Each chunk has a root group. Its owner there reads the other groups' accumulators in `FINALIZE`, and never stores the
total, so a reopened round cannot count a group twice. `DISTRIBUTE` then has the other groups copy the result once, and
each replica reads it from its own region's workers. The roots of a block are, in this order:

1. in a region that every unmasked sum of fewer than K sites may enter, by its sites' `allowed_regions`;
2. those with the fewest recent failures on their links to the block's sums;
3. those that have a sum themselves.

The remaining candidates take the chunks in turn. Without one, the block is held as `region_policy`.

There are no early votes across regions. Each candidate would cost 2 M of sums and 2 M of steps for its blocks, and the
budget of 6 M leaves no room for a second one. Groups of one region keep them, unless a replica names another region.

### A repeated commit

A failed commit reopened the round. Two sums of one group, each of at least K sites, could then differ by one update
with `allowed_regions`. The leader now appends a `starts_reduction` record before the first sum crosses. After it, a
restricted update that the round did not have waits for the next round, as if the first attempt had succeeded, and no
site waits for it. Other updates still join. The cost is one etcd write in each unmasked round, which was not measured.

| Option, rejected on paper | Reason |
|---|---|
| Make the second attempt's root an allowed region | Both candidates reach every region, and they differ by the same update. |
| Seal the round, as with masking | A region's loss during the commit would hold the blocks of all members that cannot resend. |
| Write the record only if the round has a restricted update | The late update can be the first one. |
| No record: a new leader defers every restricted update | Each failover would cost those sites a round. |

The auditor rejects a batch that adds a restricted site after the round's first sum has crossed. It watches the frames,
not the record, and `test_region_retries.py` shows that it fails without the rule.

## The loss of a group

A group is lost once it has had no eligible worker for 3 s while another group serves. The last group is never given
up: it waits, and the leader resigns, as without regions.

| Question | Choice | Reason |
|---|---|---|
| Extend the round for the voided sites? | No, unless `max_staleness` is 0 or the round is sealed | The extension is up to 120 s. Their updates keep their verdicts, and count in the next round. |
| Does `close_when_complete` await them? | Not in that round | The sites may be down with their servers, and the others would wait for the deadline. The observations store each site's group, so a new leader knows them too. |
| Ask the followers whether they reach it? | No | A follower in that region always does, and may reach no other. Leadership would alternate. |
| A link between two groups is cut | The roots move. If a link fails twice in a round, no root avoids it, and its group with fewer updates is suspended for 60 s. | The leader reaches both, so no other detector fires. |
| Mirror persisted updates remotely? | No | It would send each across regions, and break `allowed_regions`. One waits for its group, and can become stale. |

The delay of the other regions' commit, in virtual seconds, with the default timeouts and round trips of 80 to 250 ms.
Each cell has 12 runs of `measure_delay` in `tests/deterministic/test_region_delay.py`: 6 new seeds, with a power loss and
with an isolation.

| Lost during | A follower's region | The leader's region |
|---|---|---|
| Upload | 7.8-8.8 | 5.5-7.3 |
| Fold | 7.8-8.8 | 5.5-6.8 |
| Finalize | 5.9-6.8 | 7.0-7.8 |
| Vote | 0.0-7.5 | 7.5-8.5 |

The leader's region first cost up to 14.8 s there: a site that the new leader told to wait went back to the silent old
one. Real processes (`simulate tuvara-global --sites 100 --scale 0.01 --workers 6 --lose-region leader`, on one loaded
machine) first missed the target, with 20 and 23 s. Their remaining quorum is 250 ms apart, and the term's sequential
etcd reads took 4 s. With concurrent reads, which take 2 s, and the sites' fix, four runs gave 7.0-8.9 s. The
two changes were not measured apart.

The lost group's sites queue as uploads of the next round. A voided update otherwise goes first, and 220 of them would
take the staging memory from the sites that the round awaits. That follows from the admission order, and was not measured.

## What failed

- **The first ranking of the regions missed some.** `GET_REGIONS` listed only assigned workers, so a site that asked
  between two groups' first assignments used a remote region for 30 s. 14 of 35 scripted cases failed. It now lists
  every registered worker.
- **A void omitted its group's name if no other group had an update yet.** The effect was the same, but the log did not
  show what was lost, and the auditor rejected it.
- **The new scheduler exposed an old stall.** With the leader and a worker paused, a test of the 7 s limit measured
  7.03 s. The guess was a slower scheduler, but 16 seeds gave 3.3-7.3 s before the change and 3.5-7.0 s after it. A new
  leader offered its predecessor's routing although it knew one worker to be silent. Delaying that offer gives 3.5-5.3 s.
- **A leader that was cut off for 2.8 s, and kept its term, voided a healthy group** (1 of 540 seeds, with a `worker_timeout`
  of 1.5 s). After a slow etcd write, the workers now get one more timeout to register. The regression test showed that
  this missed a write that was still waiting, which now counts too.
- **A lost group was retired at once** if its workers shared a node name with another group's. Addresses are now compared.

## Limits

- With disjoint `allowed_regions` and irregular attendance, [the hold is the usual outcome](region-choice.md#allowed_regions), not the refusal.
- A void after the first attempt can still remove updates from a sum that has crossed: by a group's loss, a revocation, a
  rollback or an extension. The root can subtract those that return, or that fall back to its own region, and learns the
  sum of the rest. Preventing that would drop accepted updates, or forbid unrestricted sites their fallback. Masking prevents it.
- With two regions, a root that knows its own sum can derive the other region's from the published step. The policy
  restricts what is sent, and K what is published.
- A persisted update does not follow a worker that restarts in another group.
