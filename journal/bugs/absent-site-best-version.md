# One absent site ended an improving study

**Found by** an independent test of a study in the field, by a model.

**Symptom.** The site with 77% of the examples and the lowest accuracy skipped version 1. That mean stayed the best, and the study ended on a plateau while every site improved.

**Cause.** Coverage counted sites, and 3 of 4 is enough.

**Fix.** A comparable version also needs 75% of the typical example count, and retention keeps the optimum for each pair of minimum counts.

| Typical example count | Fault |
|---|---|
| `sum(n ** 2) / sum(n)`, as for sites | A large site that evaluated only version 0 makes it the only comparable version |
| The median | A large site that returns after a long absence is outvoted |
| The geometric mean of the versions with enough sites (chosen) | |

That left the same bug for one of four equal sites, which has exactly 25%. So for `stopping.metric`, the leader keeps each site's value, and a later version replaces
the best if it is better at the common sites. A site that the best version lacks can object with its last earlier value: our first rule selected a version that had failed at that site.

| Rejected, by reasoning | Why |
|---|---|
| A coverage of 90% | Discards many versions under ordinary attendance, and still allows a tenth |
| Only delay the plateau | The version from which it counts would leave the comparison, and the study would never end |
| Impute each absent value from the site's offset | The best version would rarely have the best mean shown |

**What failed.** An independent test of that fix, by a model, found three wrong results:

| Trigger | Result | Our wrong guess |
|---|---|---|
| A site with 53% of the examples leaves | Every later version had "few sites", so `--best` gave an old one, which 0.4.0 did not | Every absence is short |
| Such a site joins, with a lower accuracy | An improving study ended | The common sites need half of the examples of both versions |
| The weakest site skips a version after the peak | That version was the best | Only a later version can be better than the largest mean |

`find_optimum` now makes one pass in ascending order, and the largest mean has no special role. A later version must be better at the common sites, and with each absent
site's last earlier value, in either version. The common sites need half of the sites of the smaller version; otherwise the means decide. Three consecutive versions with few examples are
a lasting absence, and remain candidates. Without values by site, only the latest such versions remain, compared by their means as in 0.4.0.

These comparisons are not transitive. So `--best`, retention and the plateau all compare the same versions, deleted ones included, and `--best` repeats the pass over the retained ones only if the winner is deleted.
A random test of that agreement failed at first: the optimum that included versions with few sites was another comparable version, and took the only slot.

We rejected, by reasoning, a single score with each absent site's last value. It prefers a version that is worse at every common site if the absent site has improved since.
The price of the chosen rule is the converse: a gain only at a site that skipped the best version does not replace that version.

A third test, by a model, found that one bad last report of a site that then left counted against every later version, and ended an improving study.
A site that reports no later version now counts only in its first absence. An expiry after three absences would come after a plateau of three rounds, and one that
ignores later reports would select a failed version whenever the failing site skips two. The price: a failing site whose reports lag by two versions objects only once they arrive.

**Cost.** One value per site and compared version, in the leader's memory and in `version compare`'s reply. With 400 sites, 49 versions and 95% attendance,
a selection for retention takes 0.10-0.14 s of CPU time, against 0.04-0.05 s with the first fix (three runs each, on a loaded machine).

**Test.** `test_absent_site_does_not_end_an_improving_study`, `test_site_that_fails_and_leaves_does_not_end_an_improving_study`, and `tests/model/test_best_versions.py`.

A further independent test showed that a repaired site's return revived its old bad report against every version in
between. Counting each site only in its first absence was tried first, and selected a version on which a returning site
still failed. From its second absence, a site now counts with the better of its last and its next value.

## One rule for every metric

Three wrong answers remained: other metrics than `stopping.metric` used their means; after a large, weak site left, they selected a version that was worse at every site;
and the first absence of a site that had left still completed a plateau. The alert had the same fault: a weak site that joined looked like a regression.

We looked for one rule, on 3,000 simulated studies with absences, failures, repairs, and sites that join or leave
([the script](../alternatives/best_version_rules.py)). The regret is in points of the true mean over the sites that stay.

| Rule | Mean regret | Studies with a regret over 1 | Worse than another version at every common site |
|---|---|---|---|
| The means, as other metrics had | 0.247 | 202 | 307 |
| Only the common sites | 0.051 | 28 | 5 |
| The smallest of each version's largest deficits at the common sites | 0.039 | 20 | 6 |
| The rules above | 0.030 | 17 | 22 |
| Fill each gap with the mean of its two ends | 0.022 | 13 | 14 |
| The common sites, and each gap filled with its better end (chosen) | 0.031 | 19 | 19 |

The common sites alone select the version that a failing site happened to skip. Filling alone has the lowest regret, but lets a version win by a value that a later one
earned, and by reasoning the mean of both ends revives a repaired site's failure. The chosen rule equals the previous one within the noise, without its cases for a first and a further absence.
Its price: `[70, 70, 70, 70]`, `[71, 71, 71, 10]`, `[72, 72, 72]` now selects the last version until the fourth site reports again. Those are the reports of a site that has left, too.

An independent test of this rule, by a model, found four more faults:

| Trigger | Result | Fix |
|---|---|---|
| A weak site enlarges its validation set | The means fell, and an improving study ended | The means decide only if the weights are equal too |
| Three of four sites are replaced | Version 0 kept the best mean, and the study ended | One common site suffices; the minimum of half is deleted |
| A failing site skips the best version and a later one | Their equal sites skipped the second condition, and a failed version followed | That condition always applies |
| A failing site skips a version, whose predecessors then leave the comparison | The old best version's value filled the gap, and that version was deleted | No value is carried across deleted versions |

That left a version that a site skipped just as its failure began; see the last section.

The leader now keeps each site's value of every metric, as 6 bytes, and sends only its selections. `--best` waits until it has read every ledger;
after a failover it had silently compared means. [The memory](per-class-metrics.md) is measured separately.

**Test.** `tests/model/test_best_versions.py`, `test_each_metric_is_compared_at_the_same_sites`, and the steering schedules, which set `stopping.metric` in two of three.

## An upgrade deleted the best version

**Found by** an independent test of that rule, by a model. A site skipped version 5 and failed from version 6 on. The comparisons formed a cycle, and retention deleted versions 4 and 5; 0.4.0 kept both.

**Fix.** Retention also applies its rules to the plain means, with slots of their own. **Cost.** Up to `best_versions` further final versions, only where attendance or counts vary.
With 400 sites, 120 metrics, 49 versions and 95% attendance, a selection for retention takes 1.1-1.3 s of CPU time, against 0.8-0.9 s (four alternate runs on a loaded machine, with the next section's fix), and 5 MB more.

**Test.** `test_retention_keeps_the_best_mean_whatever_the_sites_show`.

## One score for each version was no better

The same test showed a selected version that lost to another with the same sites, and a skipped version that won by a strong site's value from before its failure. 0.4.0 was right in both.

We tried [one score for each version](../alternatives/best_version_score.py), which has no cycles. An absent site has its neighbouring value plus the gain at the common sites, and each site has one weight.
The regrets are in points: on 2,000 studies of the earlier script, against all versions, and on 100 simulated studies with retention for each other column.

| Rule | Mixed | A peak | One site fails | Attendance of 20-40% | Fails these cases of `test_versions_are_compared_at_the_same_sites` |
|---|---|---|---|---|---|
| The means, as in 0.4.0 | 0.400 | 0.60 | 1.71 | 0.53 | Over half |
| The previous rule | 0.079 | 0.08 | 0.64 | 0.46 | `absent_at_failure`, `cycle` |
| A score with a gap's worse estimate | 0.073 | 0.07 | 0.55 | 0.49 | `failure`, `returned_repaired`, `absent_at_peak`, `two_absences` |
| A score with the estimate nearest to the version's mean, and none across deleted versions | 0.076 | 0.09 | 0.55 | 0.60 | `absent_at_peak`, `later_gain` |
| The fix below | 0.081 | 0.08 | 0.59 | 0.45 | None |

The worse estimate has the lowest regret, but revives a repaired site's failure, and by reasoning one bad report after a long absence ends an improving study; 0.4.0 is right in both. The average of both estimates, and an interpolation,
also fail `returned_repaired`. The other score is worse than 0.4.0 under sparse attendance. Taking the difference of the means as the gain between versions without a common site ended up to 6 of 50 improving studies.

**Fix.** The pass is repeated among the versions with the winner's sites. An absent site's previous value counts only up to the version's mean, which is what a plain mean assumes for that site.
Selecting the best of each site set first was tried: it can end at a version that a discarded one beats at every site.

**Cost.** One bad report of a strong site after a long absence now lowers the versions in between, as it does in 0.4.0.

**Still open.** A site that was no stronger than the others skips the first version at which it fails. That version can be selected, as in 0.4.0: the reports equal those of a failure that begins one version later.
A version with a reported failure still won by over a point in 8 of 200 simulated studies in which one site fails; 0.4.0 was better in one of them.
Once every site is replaced and the versions that had old and new sites are deleted, only the means remain to compare.
Comparing with such a deleted version too was tried on three studies. It selects the last version of one that improves throughout. It still selects version 0 if that one version dipped,
and a late, worse version if stronger sites join a degrading study: the pass compares each version only with the best so far. Chaining the gains is the single score above, so it was not kept.

**Test.** The cases `cycle` and `absent_at_failure`, and `test_failed_version_does_not_replace_a_skipped_one_as_retention_deletes_others`.
