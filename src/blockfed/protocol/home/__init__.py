"""A site's calls to the leader, through its home worker. See journal/home-workers.md.

A direct reply to `/v1/version` or `/v1/update` has a `home` route and a `home_key`. The site then
wraps each call of `HOME_ENDPOINTS` in a `HomeRequest`, and sends it again after each reply without
a message. The worker passes its sites' calls in batches to the leader, which runs the same handlers
as for direct calls.

The worker never has the key. Tags bind each request to its site and each reply to its request, so
the worker can read, delay, drop or repeat a request, but not forge one, or answer it with another's
reply. Errors have no tag: after one, the site calls the leader directly.
"""
