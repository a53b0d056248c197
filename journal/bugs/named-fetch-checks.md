# Named and retained fetches skipped a site's checks

**Found by** an independent test of the client, by a model.

**Symptom.** After a restore with too low a highest version, `fetch --name` wrote a forked version that a plain fetch
refused. An update from a retained version used the settings of the last plain fetch. Each stage restarted the timeout,
and each call downloaded the frozen base again.

**Cause.** `VersionReader` was written for the operator, who has no history, pin or cache, as a sequence of blocking
calls.

**Fix.** A read is one coroutine under one timeout. A site's reader supplies its highest version, its pinned profile and
its frozen base. An update whose base is above the highest seen version asks the leader for the profile.

**Cost.** One request before such an update.

**Test.** `tests/cluster/test_named_fetches.py`, and `test_update_from_a_retained_version_uses_the_current_settings`.

**What failed.** The first fix wrote the pin and the frozen base's cache, so `fetch --name` failed with a small or
read-only site directory. It now only reads both.
