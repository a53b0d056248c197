# Python 3.14 logged errors that the leader discards on purpose

Found by a [run of the tests on Python 3.14](../other-releases.md), by a model.

**Symptom.** After a lost leadership, the log had `LeadershipLostError exception in shielded future`, with a traceback. No data was affected.

**Cause.** From 3.14, `asyncio.shield` reports the exception of a task whose caller was cancelled, even if a callback has retrieved it.

**Fix.** `run_to_completion` uses `asyncio.wait`, and the lease writer uses that function instead of its own copy.

**Test.** `test_write_of_a_disconnected_caller_fails_without_an_unretrieved_exception`, which fails without the fix only on 3.14.
