# `site check` reported a failed link behind a connection limit

Found by an intermittent test under load, by a model: 1 of 24 runs, with a limit of two tunnels.

**Symptom.** `FAIL link: ... 503 'Too many connections'`, although the site trains through that proxy.

**Cause, by reading.** After a rejected connection, the pool opens another to tell a limit from a server's failure. If a tunnel ends in between, that
succeeds, and the rejection is raised. Transfers retry it; the check did not.

**Fix.** The check repeats a measurement once, unless it timed out. I left the pool alone, because a retry there would delay every failover.

**Cost,** by an independent test, by a model. The check no longer reports a single reset during a probe, and repeated checks of a faulty link reach the rate limit sooner.

**Test.** `test_site_check_repeats_a_link_probe_once`.
