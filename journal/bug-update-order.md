# A site's second update overtook its first

**Found by** an independent check of client histories, by a model. After a void, 1 to 5 of 8 sites had an accepted,
persisted update refused as `duplicate_update`.

**Cause.** The rule that a second update waits looked only at the round's updates and the one pending upload, and a void
empties both.

**Fix.** `precedence.py` also looks at voided and persisted updates with a lower base, for sites' requests and for
replays. A lower base replaces a higher one's pending upload. If the first update cannot be found, the wait ends with
the round; without that bound, lost files would block the site for S rounds.

**Test.** `tests/deterministic/test_accepted_updates.py`:
`test_second_update_waits_for_a_voided_one_until_the_round_ends`.

The test first passed without the fix: the crashed site's last poll was still running at the leader, and declared the
first update again.

A retrained update from the same base also waits for a voided one.
