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
| `audit agreement` names an honest site with another prevalence, and misses shuffled labels among three sites. | `test_bad_sites.py` | [No limit on the cosines](agreement.md) separates them. The alert changes no weight. |
| After a late revocation or exclusion, the version that is then the best may be deleted. | `test_best_version.py` | Any version can become the best, so only retaining all of them is right. `--best` warns. |
| Refusals reveal the median norm. | `test_bad_sites.py` | [An honest norm of 910 medians, and a 1,000-fold fault](bug-probed-norm-limit.md) |
| After a crash, a mask node waits for the absent one. | `test_availability.py` | [A current disk, and a copy from before a commit with the absent node](bug-mask-node-restart-beside-absent-one.md) |
| A lost or revoked member of a sealed round holds its blocks. | `test_masked_sums.py` | [A lost update, and an operator that claims its loss](review-masking.md#a-lost-or-revoked-member) |
| A float32 step onto its own 16-bit cast is not sent. | `test_residual_errors.py` | [A step, and a frozen 16-bit tensor](bug-rounding-as-training.md) |

## A fix exists, at a cost that was not accepted

| Bug | Test in | Options |
|---|---|---|
| Without `resume_progress`, steps outside an optimizer replace held training. | `test_training_loops.py` | [An error instead](bug-replaced-training.md) ended three programs that send a right update. |
| A held block's steps between its oldest and its last round expire early. | The same | [A copy for each round](bug-expiry-of-newest-steps.md) |
| SIGTERM during a validation that [swaps weights](bug-swap-at-an-exit.md) drops the steps since the snapshot. | The same | Only a copy at every step would replace `copy_progress`. |
| An upload's size shows how many values changed. | `test_disclosures.py` | [Only uncompressed uploads conceal it](bug-unrecognized-tables.md), and they are 1.4 to 1.7 times as large. |
| An update that was persisted in a region becomes stale if that region stays lost. | `test_regions.py` | [A copy in another region](regions.md) sends each such update across regions, which `allowed_regions` can forbid. |

## Not attempted

| Bug | Test in | Lead |
|---|---|---|
