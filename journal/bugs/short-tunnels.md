# An upload never finished through tunnels of 2 s

**Found by** an independent test of the client, by a model. Through a proxy of 2 MB/s that ended each tunnel after 2 s, an update of 8 MiB in chunks of 64 KiB timed out
after 60 s. Without the cuts it took 4 s, and with the fix 13 s.

**Cause.** After a cut, the site reports the worker as unreachable, and the leader delays that reply by 2 s. The same request was cut and repeated for ever.

**Fix.** Retries omit the report after 5 s. A worker that is still unreachable is reported again after the next attempt.

**Test.** `test_upload_continues_if_no_connection_outlasts_the_reply_to_a_report`.
