# Fault tests that had become looser than in 0.3.0

A review by a model compared the fault tests with those of 0.3.0. Most changes had followed a fix of the servers, and
permitted more than that fix needs. Each stricter check of the history has a synthetic history that the earlier one accepted.

| What passed | Requirement now | Test in `tests/faults/` |
|---|---|---|
| A hold, after faults of two workers, if a member resumed its update at any time or any site was paused. The ledger's reason was no longer read. | The ledger names the loss, and that member was closed, killed or paused between those faults and the commit. | `test_hold_needs_two_lost_workers_and_a_member_that_cannot_resend` |
| A lower weight after two holds, which also justified later holds | Only staleness lowers a weight. The servers no longer have that limit. | `test_holds_permit_no_lower_weight`, `test_earlier_holds_justify_no_hold_of_a_balanced_block` |
| Any outcome after `invalid_envelope` | The site has recorded a retry in between, and the version is newer than that retry. | `test_envelope_refusal_is_final_until_the_site_submits_again` |
| `invalid_envelope` after any registration, or for an update that no longer dominated | The registration changes the scales, or the leader's whole rule applies. | `test_envelope_refusal_needs_two_holds_and_a_dominant_site` |
| Two waits of 90 s for continuous sites, from an older version, with a zero delta in the block that can be held | One wait, from the latest version. If that block advances, it has every new step of its contributors. | `test_checker_reports_a_contributor_whose_steps_are_in_only_one_block` |
| Any number of versions during a pause, until no round was sealed | Only a round that was sealed when the pause was acknowledged, without a later update. A masked pause lasts three rounds again. | `test_only_a_sealed_round_commits_during_a_pause` |
| Evaluations whose counts differed less than twofold | Counts from 1 to 128, or to 8,192 with 14 sites. `max_count_ratio` keeps its default, so the checker applies the documented limit. | `test_summary_limits_a_count_only_as_documented` |
| An older, final update in the outbox was ignored. | Its outcome is recorded again, and must be the same. | `test_final_update_in_the_outbox_must_keep_its_outcome` |
| `fault_torch_loop.py` skipped the whole resumption of saved progress. | It runs, and only the progress of an unchanged, uncounted block is dropped afterwards. | |
| No fault run called `Client.submit_update`. | Updates alternate between it and `start_update`. | |
| A worker's attestation could grow without bound. | Only its numbers may gain digits. | `test_endurance.py` |

**Not adopted.** Waiting three rounds at the start of a masked pause, as in 0.3.0, would let every update be accepted before
the registration that follows. The wait is at the end instead.

**Still not checked.** The checker permits the refusal of a site that keeps holding a block, but does not require it. Any time
offline between the faults and the commit justifies a lost sealed update, because a resend has no time bound on a loaded machine.

**A second review,** by another model, found two more gaps. A client that never deleted a committed update gave 40 violations with the checker of 0.3.0,
and none with this one; a final update in the outbox is now a failure. Continuous sites always trained the block that is never held, so no update was wholly held;
they now leave it out in half of the rounds. It also built a correct history that the checker reports: a site masks again after a refusal that its killed client never recorded.
No run has shown that, and an excuse would hide a lost outbox entry, so it stays.

**Runs.** None showed a violation, on a machine with a load of 30 to 95.

| Options | Seed | Faults, with nested ones | Updates |
|---|---|---|---|
| `--combined --extended` | 4 | 31 | 590 |
| `--combined --extended --mixed` | 1 | 34 | 1,308 |
| `--combined --extended --secure-aggregation` | 3 | 30 | 996 |
| `fault_torch_loop.py` | 1 | 12, without nested ones | 343 |

To exclude false reports, two masked runs had an altered workload, and faults aimed at the seal. One with a dominant site had 14 envelope
refusals, and one whose sites stayed offline for 15 to 30 s had 9 lost sealed updates. The checker accepted all of them.

**The masked guard test keeps its own cluster.** On the shared one, four of five sites report tiny norms, and the guard then refuses an
ordinary update of a later test. `tests/coordinator/test_guard_samples.py` covers the norms of absent sites.

## A second review, for 0.4.0

A reader who wrote none of these changes compared each changed assertion, limit, workload and exemption. One check had become weaker.

| Range | Change | Verdict |
|---|---|---|
| f8bb5e4..503cbf7 | `check_acceptances` compares events in order | Stricter for late verdicts of the guard. **Weaker** for an update that is refused and accepted afterwards, which passed every check. Restored, with `test_refused_update_is_not_accepted_afterwards`. |
| | A registration justifies no envelope refusal (`test_masked_history.py`, `faults/operations.py`) | Stricter. Each old sequence of refusals and retries has a counterpart with a dominant site. |
| | `test_masked_rounds.py`, `test_accepted_updates.py` | Stricter: two expected failures must now commit. The deleted test asserted that bug. |
| | `test_feature_level.py` | Only two expected failures, for releases 0.2.0 and 0.3.0, are gone. A backup of 0.3.0 with one late worker is untested. |
| c4fe864d | `test_sum_of_400_updates_is_sequential` is replaced | It pinned bits that no document promises, and whose error reached 100 roundoffs. Its successors allow 30, on the worst input. |
| 328b646..03026ebd | `tests/deterministic`, `tests/faults`, `blockfed.testing` | Mostly renames. No limit, timeout or seed changed. |
| | A void is also justified by `faulty_regions` | Only a void of those regions' groups, and the set is empty without regions. |
| | The auditor exempts a corrupt chunk of the frozen base from a vote | Only for the new feature, and until that replica restarts or finds it. Some disk must still hold the chunk. |
| | `--combined` adds a frozen base, and corruption also selects its chunks | More is checked, but a seed now corrupts other chunks. |
| | `test_access.py` | Sites may call `/v1/statistics` and `/v1/error`, as designed. |
| | `test_tensor_kinds.py` | Two float8 types moved from refused to constant, with a test of their bytes. |
| 03026ebd..399795de | `check_exits` excuses a stale persisted update if all workers of its site's region failed meanwhile | **Weaker, only with regions,** as the documented promise is. It does not check that the region stayed down until the update was stale. |
| | The observer belongs to no region, and a simulated site waits until its allowed region has a placement | Both change only the new workloads with regions. An earlier start raises the documented `ConfigurationError`. |
| | A summary may lack its best and worst site | Those fields are new. The mean and the counts are compared as before. |
| | Sites may call `/v1/regions` | As designed. |
| 399795de..d3f47dc1 | `test_write_of_the_driver_overtakes_queued_requests` counts writes in the store | Equivalent: one queued write may still precede the driver's. |
| f8bb5e4..592e8b37 | `test_leader_whose_event_loop_stays_blocked_is_replaced_and_fenced` has two cases | Stricter: an idle loop must lose its term without the count of timeouts, and a busy one with it. |
| | `fault_machine_loss.py` | Stricter: one more fault, and false alarms fail. The first round is no longer timed, but its updates are checked. |
| | `fault_torch_loop.py` patches `plan_merge` | Equivalent. After a refusal it now also drops omitted blocks, which the loop keeps by design. |
| | `simulation/reference.py` | The earlier tolerances grow by a factor of one roundoff. Ternary's grows with each round, and takes only a value at the threshold from the server. |
| | `testing/relay.py` | Equivalent: every relay process gets each partition, also one that starts later. |
| d3f47dc1..592e8b37 | `environment.py` gives threads of earlier tests another random stream; `test_early_vote.py` gains a mock's field | No assertion changed, and a seed gives the simulation the same stream. |

## Restored for 0.4.1

A model compared the checks with those of 0.3.1, and with the rules of 0.4.1. No restored check found a new bug.

| What passed | Requirement now |
|---|---|
| A vote with a damaged chunk of the frozen base | The auditor has no exemption. The simulated damage always changes the file's ctime; decay that does not has an expected failure. |
| One hold beside an outlying count, in any round | Only in the block's first round with K contributors, before the guard has a limit. |
| An envelope refusal after one withheld sum and an empty round, or of a site that a larger member balances | Both holds have K members, and every larger member is dominant too. |
| Any void of two regions in the tests of conflicting policies | Only the deferral of one site, after both are accepted. |
| A summary without its best and worst site | It names both. |
| A stale persisted update, after any overlapping loss of its region | The loss began before the update was stale. |
| Any ignored exception in an interrupted job | Only `KeyboardInterrupt`. |
| One private step after a rank's failure under Lightning's launcher or FSDP2, which the first boundary saves anyway | Two steps. |
| A test that asserted the error instead of the right result | An expected failure stands beside it: `ModelPruning`, two normalizations, three ambiguous loaders. |
| No test of a 10,000-fold growth of all counts, or of a late worker after the restore of a 0.3.0 backup | Each has an expected failure. |
| A stale persisted update, although its region had returned early | The loss also lasted until at most two rounds before the last one in which the update could count. |
| A sparse pack, for good | `test_pack_compaction.py` ends the training, and then permits none. It fails without the compaction. Random schedules are too short for that: eight seeds met a bound of 32 times the needed bytes without any compaction. |
| An archived version without its steps, in whatever form | `is_disk_minimal` requires that its chunks are stored whole, which is why it needs no steps. |
| Growing packs, which `test_endurance.py` waits for before it measures | The simulation measures the chunks' bytes throughout 30 rounds, without a wait. |
| No test of a worker that was down under a leader of 0.2.0 | It has its expected failure again. |

**Still looser.** On real processes, a region has those two rounds to start, because a replay has no time bound on a loaded machine.
`test_persisted_update_counts_once_its_region_returns` requires the replay in virtual time. The auditor still counts a chunk that a step
rebuilds from a damaged base: it has the right digest, so that rule accepts no wrong byte.
