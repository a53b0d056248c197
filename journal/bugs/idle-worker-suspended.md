# Idle workers were suspended for pauses

**Found by** seed 7005 of `python -m tests.deterministic --regions`.

**Symptom.** With `worker_timeout_seconds = 1.5`, healthy workers beside the leader were suspended in turn, for up to 10 minutes, because they "pause repeatedly".

**Cause.** A silence of half the timeout counted as a pause, and it included the second between two reconciles, in which the leader asks nothing.
So any timeout of up to 2 s was affected. The first guess was the seed's cut link, which ended before the first suspension.

**Fix.** A pause also needs a request that was unanswered for a twelfth of the timeout, as a suspicion does.

**Cost.** None. With the default of 6 s, every such silence already has that request.

**Test.** `test_silence_is_a_pause_only_during_a_request` in `tests/coordinator/test_failure_policy.py`.
