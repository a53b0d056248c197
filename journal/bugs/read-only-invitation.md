# The audit log omitted that an invited site is read-only

**Found by** an independent test of the operator's tools, by a model. `site invite --read-only` was logged like a trainer's invitation. A restore prints those arguments for the operator to repeat.

**Cause.** The action has a fixed list of the site's fields, which lacked `is_read_only`.

**Fix.** The list includes it. A false value is omitted, so other invitations are logged as before.

**Test.** `test_read_only_site_evaluates_but_writes_no_block`.
