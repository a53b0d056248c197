# Absent sites set the norm limit for ever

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

**Still open:** the first test's own case, in which four of nine sites return after 100 idle rounds and expect a new median in
their fifth round. The fifth test has three of ten return after 26, and needs the old median in the fifth round, when the others
finish. Only the length of the break and the number of sites differ, and neither says whether the others will return.

Not tried: the returning sites' own old samples show whether the scale has drifted. In the first test it has, and in the fifth test's
slow start it has not. Scaling the absent sites' samples by the returning sites' median drift would tell those two apart, but an upward drift looks like
a fault that all returning sites share.

**Also open:** a single site with K = 1. Without the old samples it has no median, and every fault is committed; with
them, an honest growth of 100 times is refused with a reason. Its own history is no reference, because its latest sample
may be a refused one. The old samples therefore stay. They admit no fault that their removal would refuse.

**Test.** `tests/coordinator/test_sample_expiry.py`, and `tests/deterministic/test_accepted_updates.py`:
`test_norms_of_absent_sites_leave_the_ledger`.
