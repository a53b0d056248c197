# A slow upload timed out after half of its timeout

**Found by** `test_send_buffer_that_drains_into_a_slow_link_does_not_time_out`, which failed once on a loaded machine.

**Symptom.** "No progress for 1.5 s", although the link carried data less than 1.5 s before.

**Cause.** A timeout was extended only if the send buffer had moved within half of it. The test's link sends in bursts, and a passing run's check came 0.63 s after one, against that limit of 0.75 s.

**Fix.** The timeout counts from the buffer's last progress. The test is unchanged.

**Cost.** A silent peer can be given up later. In another model's test with a timeout of 4 s, 18 of 20 cases ended within 0.4 s of the earlier code, and two with one-way loss took 10.7 s instead of about 7.

**Test.** `test_timeout_counts_from_the_send_buffers_last_progress`.

The same run failed to copy a paused replica's directory: SIGSTOP had returned while a thread still renamed a file. Those tests now wait until every thread has stopped.
