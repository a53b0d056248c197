# Recorded limits that stay open

**Found by** a review of the manual's and the journal's limits, by a model. Each row was reproduced, and has a strict expected failure in `tests/known_issues/`.
"By reasoning" marks an option that was not built.

## No rule on the available input is right for both cases

| Bug | Test in | The two cases |
|---|---|---|
| Old disks on all replicas serve outdated values, if no witness reports. | `test_lost_state.py` | The disks are identical to those of a cluster that was only stopped at the time of the snapshot. |
| Old disks on all mask nodes release a second sum of one update. | The same | Likewise. The replicas know of the later seal, but the service exists to distrust them. |
| A restore of both a site and the cluster forgets privacy charges. | The same | No record of the later steps remains. Charging the whole budget after every restore would end each honest site's study. |
| A loss term that pulls toward old weights undoes a version. | `test_training_loops.py` | Its gradients equal those of data that disagrees with the version. |
| `audit agreement` names an honest site with another prevalence, and misses shuffled labels among three sites. | `test_bad_sites.py` | [No limit on the cosines](../agreement.md) separates them. The alert changes no weight. |
| After a late revocation or exclusion, the version that is then the best may be deleted. | `test_best_version.py` | Any version can become the best, so only retaining all of them is right. `--best` warns. |
| Refusals reveal the median norm. | `test_bad_sites.py` | [An honest norm of 910 medians, and a 1,000-fold fault](probed-norm-limit.md) |
| After a crash, a mask node waits for the absent one. | `test_availability.py` | [A current disk, and a copy from before a commit with the absent node](mask-node-restart-beside-absent-one.md) |
| A lost or revoked member of a sealed round holds its blocks. | `test_masked_sums.py` | [A lost update, and an operator that claims its loss](../review-masking.md#a-lost-or-revoked-member) |
| A float32 step onto its own 16-bit cast is not sent. | `test_residual_errors.py` | [A step, and a frozen 16-bit tensor](rounding-as-training.md) |

## A fix exists, at a cost that was not accepted

| Bug | Test in | Options |
|---|---|---|
| Without `resume_progress`, steps outside an optimizer replace held training. | `test_training_loops.py` | [An error instead](replaced-training.md) ended three programs that send a right update. |
| A held block's steps between its oldest and its last round expire early. | The same | [A copy for each round](expiry-of-newest-steps.md) |
| SIGTERM during a validation that [swaps weights](swap-at-an-exit.md) drops the steps since the snapshot. | The same | Only a copy at every step would replace `copy_progress`. |
| An upload's size shows how many values changed. | `test_disclosures.py` | [Only uncompressed uploads conceal it](unrecognized-tables.md), and they are 1.4 to 1.7 times as large. |
| A fault holds a block's first round. | `test_first_round_faults.py` | [A void at the close](guard-references.md) ends accepted updates. |
| An update that was persisted in a region becomes stale if that region stays lost. | `test_regions.py` | [A copy in another region](../regions.md) sends each such update across regions, which `allowed_regions` can forbid. |

## Fixed in part

| Bug | Test in | What remains |
|---|---|---|
| A masked chunk of over 8 MiB has rounding noise. | `test_masked_sums.py` | [`init` refuses that size](large-masked-chunks.md). An existing federation keeps it. |
| A restore does not name a command that etcd lost before two further versions. | `tests/replica/test_etcd_copies.py` | [A running replica now keeps it](copies-from-outdated-etcd.md). One that was down may not. |

## Not attempted

No fix was run for these losses and wrong answers.

| Bug | Test in | Lead |
|---|---|---|
| A restore repeats a lost command over a later one that changed nothing. | `test_lost_state.py` | Log every command, which would also log each retry. |
| A restore names the lost commands after a logged one, but does not repeat them. | `tests/replica/test_etcd_copies.py` | A table of the commands that conflict was rejected by reasoning. |
| With several ranks, an edit of only private buffers is replaced silently. | `test_several_ranks.py` | [Store every rank's checksums](private-buffers-between-jobs.md). |
| So is a private edit in another module that does not resemble the saved values. | `test_exits_and_checkpoints.py` | None: it looks like a random initialization. |
| After an unsent continuous update, the newest held steps expire too. | `tests/torch_adapter/test_progress_expiry.py` | [Keep the earlier job's start at the exit](expiry-of-newest-steps.md). |
| A custom step that pulls toward old weights undoes a version. | `test_training_loops.py` | None. [Momentum points the same way](../weight-copies.md) as such a step. |
| An adapter's merge within a base's rounding error is not sent after a reload. | `tests/torch_adapter/test_peft_base.py` | [The order of the edits](reload-as-merge.md) was rejected by reasoning. |
| An update of 0.4.0 is withdrawn without `egress.jsonl`. | `test_withdrawn_updates.py` | [Two options](voided-update-minimum.md) were rejected by reasoning. |
| A server of 0.4.0 refuses a counted update's retry after a change of the policy. | `tests/cluster/test_retry_after_policy_change.py` | None: [it answers only a whole declaration](retry-after-policy-change.md). It ends with the upgrade. |
| Release 0.3.0 deletes the packs below feature level 5. | `test_old_release.py` | [Two options](old-release-deleted-packs.md) were rejected by reasoning. |
