# A region that could not reach the mask service stopped all rounds

**Found by** an independent test of the core, by a model.

**Symptom.** With secure aggregation, the mask service's firewall admitted no worker of one region. No round committed, although the other region reached it.

**Cause.** The leader suspended the machine that got no mask sums, but a group's last machine always serves, and the group remained the root of its share of the chunks.

**Fix.** That failure now counts in the choice of roots, before any failed link between groups. Another group adds and unmasks the sums, so nothing is voided or resent.

**A regression.** At first it counted like a failed link, for 30 minutes. An independent test of the fix, by a model, ended the fault and then cut the link between the other two regions.
The three roots tied, the link failed again, and healthy regions were suspended and voided: 145 s until the commit, and with crashed sites the sealed round was lost.
Now each failure of a link discards the recorded mask failures, so such a group is tried again before the link is. Ranking only earlier rounds' mask failures lower would miss a fault that ends within the round.

**A second regression.** An independent test of that change, by a model, cut the link first, and then failed the third region's mask requests for one attempt.
The link got its second attempt, and that failure both discarded the mask failure and suspended an end: 151 s until the commit, and the sealed round was lost.
Now, once per round, an attempt whose roots were chosen with a recorded mask failure suspends nothing for a link. Exempting every such attempt was rejected on paper: if both faults last, no round would commit.
So a mask failure that also fails the retry still gets an end of the link suspended.
A first fix exempted one link failure instead of one attempt, and failed one of two runs with real processes: both directions can fail in the same attempt.

**Cost.** If both faults last, attempts alternate between them until an end of the link is suspended, and the retry adds one attempt of each. For up to 30 minutes after such a failure, the other groups compute that group's share of each version. Then the group is tried again, which delays one commit.

**Test.** `test_other_region_unmasks_the_sums_of_one_that_cannot_reach_the_mask_service` and the three tests after it in `tests/deterministic/test_region_blame.py`.

## A longer outage beside a cut link

**Found by** another model's test. It cut a link while the third region missed the mask service for 70 s. The retry failed too, so an end of the link was voided after about 55 s, and the sealed round was lost with that end's crashed sites.
Before these fixes, the leader waited out that outage, but a lasting one stopped all rounds without any cut link, which is worse.

**Cause.** Two mask failures counted as a permanent one, although the void can cost a whole round, of 600 s by default.

**Fix.** For one round's duration after a round's first mask failure, a link suspends no group while an active group has failed only at the mask service. Machines are suspended as before, because that loses nothing.

| In the simulation, with rounds of 600 s and an end's site crashed or restricted | Before | After |
|---|---|---|
| An outage of 70 s | A void, and blocks held after 176 s | No void, and a commit after 79 s |
| An outage of 200 or 550 s | A void | No void, and a commit within 6 s of its end |

**What failed.** A first version waited only in attempts that started with a recorded mask failure. With several machines in a region, a machine's suspension gets the link tried twice in a row, so an end was voided after 90 to 130 s.
Waiting only for silent sites was rejected on paper: a site's poll can last 120 s. A fixed wait of minutes would stall rounds of a few seconds for that long after each suspension.

**Cost.** If both faults last, each commit that meets them takes one more duration: 673 s with rounds of 600 s, so about half as many rounds commit. With rounds of 10 s, the commits' times were unchanged. A new leader starts the wait again.

**Test.** `tests/deterministic/test_mask_outage_links.py`.

## Still open

Each has an expected failure in `tests/known_issues/test_regions.py`.

- An outage that exceeds the duration still voids an end. So does the original case, with its rounds of 10 s.
- If both faults last and both ends have restricted sites, rounds commit, but hold those sites' blocks. The seal precedes the failed transfer, and the suspended end's restricted site cannot resend elsewhere.
  With rounds of 10 s, three or four rounds advance during each suspension. With rounds of 60 s, none of four did. With rounds of 600 s, the end returned during the extension, and was voided four times: the commit took 953 s, and 353 s without the wait.
  A fix must exclude an end before the seal, or [relay the sums](cut-link-turns.md). Neither was built.
- If only one end of the cut link reaches the mask service, the choice of the end ignores that. When it suspends that end, nothing commits, as before this wait. An independent test, by a model, also found that with two regions. No fix has been tried.
