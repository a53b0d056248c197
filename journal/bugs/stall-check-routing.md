# A slow site that alone could not reach one worker was not counted

Found by an independent review of the rounds, by a model.

**Symptom.** An update of 15 MB was not accepted in 190 s at 4 or at 1.2 Mbit/s.

**Cause.** A site's stall check names no unreachable workers, so it got the ordinary routing, and aborted the upload that avoided the worker.

**Fix.** The leader keeps the avoided workers with the pending upload. The update was then accepted in 33 s and in 105 s (one run each).

**Test.** `test_stall_check_returns_the_routing_that_avoids_an_unreachable_worker`.
