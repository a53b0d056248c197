# After a void, the guard refused accepted updates

**Found by** an independent test of the norm guard, by a model. Four sites have sent the norm 1. One then sends 90 and is accepted, and three send 0.5. After a
restart, the replay of the first was refused as `norm_outlier`. Release 0.3.0 also judges a resent update again.

**Cause.** A resend was judged like a new update, against samples that include the later ones. The buffers' norm and the example count had the same fault: a count
got another limit, and was refused if it was masked, implausible by then, or below feature level 2. The checks of values and encodings give a resend the same result,
and [the others](accepted-after-void.md) already skipped it.

**Fix.** A void must not change a verdict. Without one, the guard reviews a folded update only in the quantities that had too few samples. The stored acceptance now lists those, and a resend
is judged in them, and in those that a review would judge now. It keeps its other limited counts, and a count that was accepted with a limit is not refused.
A resend matches if it has the same checksum, step count, signed weights and norms. A batch has checksums only from feature level 3. Below it, other bytes with the same
norms keep the verdict, which depends on nothing else.

A new leader also lost the samples of a voided round, so the order of the resends decided the open verdicts: of a first round with the norms 90, 90, 90, 0.5 and 0.5,
the reverse order refused a 90. It now takes those samples from the acceptances.

| Not built | Why not |
|---|---|
| Exempt every accepted update | A block's first two updates are accepted without a median. A void would then commit a 1,000-fold fault. |
| Judge only what is unsettled at the resend | Such a fault that misses its round meets a settled median, and would be exempt. |
| Judge only what was unsettled at the void | Sites that join the block afterwards start a review, which the void would then disable. |

**What failed.** The first record listed the quantities by block name. With 4,096 blocks it had 2.0 MB, above etcd's limit, so it has one digit for each block.

**Still open.** Two gaps can refuse an accepted update whose verdict is open. Each has an expected failure on real processes, and no fix was attempted.

| Gap | Measured | By reading |
|---|---|---|
| A void deletes the refused updates' norms from etcd, so a new leader lacks them. | A first round has 90, 0.5, two refused 1,000,000 and 0.5. After a void and a failover, the resent 90 is refused. Without the failover, it is accepted. | Without the ordinary norms of updates that were refused for their counts, faults can be the majority, and are admitted. |
| The round after `model extend` starts from the parent's samples. | With 90, 90, 90, 0.5 and 0.5, resends in the reverse order refuse a 90. | The verdicts stay open, so a fault is still reviewed as the other resends arrive. |

**Cost.** At 10,000 sites with 30 blocks each, a void took 2.1-2.3 s of the leader's CPU time instead of 0.6 s, in three alternating runs with a mock store. The longest
pause of its event loop stayed below 0.3 s.

**Test.** `tests/coordinator/test_resent_updates.py`, and on real processes `tests/cluster/test_resent_updates.py`.
