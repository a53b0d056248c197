# With `recent_versions`, a fetch by number lost its version

**Found by** an independent test of the documented limits, by a model: a slow fetch of version 1 raised `VersionUnavailableError` after two commits.

**Cause.** `set_lease` treated an explicit `recent_versions` as a budget that no site may extend.

**Fix.** Sites get the same 8 leased versions under any setting.

**Test.** `test_version_is_retained_until_its_download_ends[fetch]`, whose cluster now sets `recent_versions`.
