# A site's second update overtook its first

**Found by** an independent check of client histories, by a model. After a void, 1 to 5 of 8 sites had an accepted,
persisted update refused as `duplicate_update`.

**Cause.** The rule that a second update waits looked only at the round's updates and the one pending upload, and a void
empties both.

**Fix.** `precedence.py` also looks at voided and persisted updates with a lower base, for sites' requests and for
replays. A lower base replaces a higher one's pending upload. The wait lasts until the first update is final or stale.

**What failed.** The first fix ended the wait with the round, so that lost files would not block the site for S rounds.
An update from a copy of the site's directory, or from the same base, then overtook an accepted one whose machine was
only offline. No server can tell that from a lost outbox, so the bound was removed. The cost needs a void, and the loss of
the outbox entry and of any persisted copy: the site then contributes nothing for up to S rounds, and a waiting update from
the same base becomes stale too. The leader logs the wait in each round, and a new enrollment ends it.

Another independent test, by a model, showed that this also locked out a running site that had withdrawn the update, or
found it corrupt. A `waiting` reply now names the awaited update, and a site that has dropped it returns that ID. A
`fault` for it was rejected: that would also refuse a persisted update, and resend a declaration that the policy withholds.
A further test found that a corrupt record was not reported, and that an update stayed dropped after the same content was
submitted again. The site now reports an ID only if its outbox lacks it, and the leader forgets it at the next declaration.
An `on_progress` that raised in a resend left the accepted update unsent until the site's next later one; it is now only logged.
`tests/cluster/test_dropped_update.py` covers these.

**Test.** `tests/deterministic/test_accepted_updates.py`:
`test_second_update_waits_for_a_voided_one_until_that_is_counted_or_stale` and
`test_update_from_a_copy_of_the_directory_does_not_overtake_an_accepted_one`.

The test first passed without the fix: the crashed site's last poll was still running at the leader, and declared the
first update again.

A retrained update from the same base also waits for a voided one.
