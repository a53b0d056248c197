# Absent sites set the norm limit for ever

[Final verdicts](../final-verdicts.md) have since replaced the review of accepted updates and the correction for drift.

**Found by** a test of the limits that the documents admitted, by a model. With five of nine sites absent for 100
rounds, a 1,000-fold fault was counted, or all 20 honest updates were refused.

**Cause.** Each ledger carried every sample of an enrolled site.

**Fix.** A sample is old if its base is over 24 rounds, or 2 S, older than the block's newest. A commit drops it once its site has
then missed as many rounds with reports.
The site's last counted base dates them.
`sample_bases` has the exceptions, such as a site that still trains other blocks. Below feature level 3, all samples stay.

**What failed.** The first fix measured the age from the current round. An independent review, by a model, showed that 26
idle rounds then removed every sample, and a 1,000-fold fault was committed. The second fix kept the samples for
ever beside one or two active sites. A ledger now counts the rounds in which such sites report, and the old samples
expire after 24 of those. Idle rounds do not count, so a fault after a break still meets the old median.

A third independent test, by a model, sent two faults and one honest update after 26 idle rounds. The refused samples
expired seven honest ones, and the next round committed the faults. Refused samples now count toward the three only
if no recent update was accepted, and a round reviews its norms if a quarter of its samples are new.

A fourth such test showed that the first three reporters after a night still expired everyone else: limited sites got
99.9% of the weight, and honest ones were refused. An old sample now also has to miss four rounds with reports, which
the ledger counts for each site. With 24, honest sites would be refused for that long after a change of their learning
rate.

A fifth test showed that one early site used up those four rounds, and that a site may need S rounds for its first update. So the
early expiry beside three newer samples was removed, and only the rule of 24 rounds remains. A second count, of S + 1 rounds, also
passed that test, but kept two rules. The cost: absent sites set the median for 48 rounds, and if most sites miss 24 rounds in which
any site reports after a break, the median is that of the others.

**The drift.** That left the first test's own case: four of nine sites return after 100 idle rounds, and expect a new median in their fifth round.
The fifth test has three of ten return, and needs the old one. The returning sites' own old norms tell them apart. `norm_drift.py` scales the absent sites' norms by that
change when it computes the limit, so no sample, count or weight changes. The factor comes from the parent's ledger, so a new leader has the same one.
It also follows the gradual growth of a single site with K = 1, which was refused at 100 times the absent sites' norms.

| Bound | Why |
|---|---|
| Half of the samples must be old | Without that, 31 honest updates of the comparison below, then without staggered returns, were newly refused, at restarts of a schedule. With it, 5 were. |
| A newly refused norm is over 300 times its site's last accepted one | Three sites with tiny norms cannot get the others refused. With 100, 28 honest updates were newly refused in 600 histories. |
| A newly admitted norm is within 300 times its site's last accepted one | A 1,000-fold jump stays refused, also if every active site has it. |
| Growth is the smallest of all active sites' | One unchanged site disproves it. |
| A sample above the ordinary limit starts no history | An independent test, by a model, showed that the first version took a refused norm for an accepted one: the same fault was then committed, and its correction looked like a decay. |
| The median moves no further than to the active sites' own | In that test, three short last updates and a return to the median raised the limit 20-fold. |
| A refused update's sample starts no history | An update with a 90-fold norm, refused for its count or buffers, raised its site's limit. A sample's base later than the site's last counted one shows the refusal, unless an update of other blocks has counted since. That case is open; see below. |
| A history stays when its sample becomes old | A further independent test, by a model, showed that the first site to return from a break deleted the others' histories. New ones started from drifted or refused norms. Old histories count only beside fewer than three recent ones that show no drift, so they cannot block a remaining site's growth. Without them, the first returning site would end the drift. |
| A factor below 2 is ignored | Noise of 1.27 admitted a fault at the edge of the limit. |

That test also showed that a restore dropped the drift, `sample_bases` and the counts of missed rounds, because it had its own list of fields. So did `accept-loss`, and both
dropped `earlier_holds`. Every next ledger now starts from `Ledger.build_successor`, and `test_restore_point.py` fails for a field that it does not classify.

**A failed attempt: ending a growth within the round.** The limit stays 20-fold for the round in which the sites return to the median, so the active sites' norms of the
open round were made to cap the scaled median. Another independent test, by a model, showed that a void then refused an accepted, persisted update: after a 200-fold growth, one site
sent 200, three sent 1, and the replay met the lower limit. The cap also missed sites that returned from a break in that round. It was removed: the factor and
the active sites' median again come from the parent's ledger alone.

**A failed attempt: recording the refused samples.** With [a ledger field for them](../alternatives/refused_samples.patch), a refused norm starts no history after an update of other blocks either, and the
1,000-fold fault of that case is refused. But the same site may be honest, with a refused norm of 1, and one of three active sites. Without its history, two sites are no evidence of a growth. On the guard alone, a shared 200-fold
growth was then refused for 24 rounds instead of 4, and a doubling in each of 20 rounds had 39 refusals instead of none. That trades an admitted fault for lost updates, so it was left out.

The ordinary median, and the scaled one between those bounds, still include the open round's norms. So a void could refuse an accepted update without any drift: of four sites at 1,
one sends 90 and three then send 0.5. [That is fixed](guard-after-void.md).

`python -m tests.coordinator.norm_histories 2000` runs both rules on 2,000 random histories of 100 rounds, with six patterns of participation and six
learning rate schedules. In some, every active site is faulty, which neither rule can stop for long.

| Updates | All | Wrong with both | Corrected | Newly wrong |
|---|---|---|---|---|
| Honest | 592,540 | 6,147 | 2,525 | 2 |
| 1,000-fold faults | 36,795 | 6,686 | 178 | 20 |

The version that dropped old histories corrected 2,031 honest updates and 172 faults of these, and had the same new errors. Three of its corrections are lost:
in one history, a growth is admitted a round later, because one of the three sites starts no history.

**What no rule can do.** The guard sees only norms, so two histories with the same norms get the same verdicts.

- The first test's honest sites grow 200-fold at once, and none of their updates is accepted first. A drift from accepted norms alone therefore cannot pass it.
  The same norms result from a 1,000-fold fault at every active site after a 5-fold decay. That is 16 of the 20 newly admitted faults, in one history. The other 4
  followed faults that both rules had admitted. Such a fault was already admitted from the 25th round.
- An honest 1,000-fold growth has the norms of a shared fault, and stays refused until the expiry.
- A single site's sudden growth beyond the limit has the norms of a lasting fault, and stays refused for good.
- A 1,000-fold fault after a 1,000-fold decay has the norms of a schedule that starts again, and stays admitted.
- A fault that arrives first in the round in which a 20-fold growth ends has the norm of a 50-fold growth, and stays admitted, as without absent sites. Only a review
  that voids the round could refuse it later; that was not built. One that arrives last could be told apart, but is admitted too, since the failed attempt above was removed.
- Ledgers below feature level 3 have no histories, so a change from before the upgrade gives no drift.
- In the first 24 rounds, absent sites look like slow ones, and the limit is that of release 0.3.0.

**Test.** `tests/coordinator/test_sample_expiry.py` and `test_norm_drift.py`; `tests/cluster/test_norm_guard.py`; `tests/deterministic/test_accepted_updates.py`:
`test_norms_of_absent_sites_leave_the_ledger`. `tests/known_issues/test_absent_sites.py` has the open cases.
