# A fetch waited for each process of a silent machine

**Found by** a review of the transfers, by a model: 80 s for 64 processes, in virtual time.

**Cause.** A fetch has 8 streams, and each process had its own timeout of 10 s, in turn.

**Fix.** After a timeout, the fetch sends an empty read to every unstarted process of that node at once. Only one whose read
times out too is left to the replicas, so the 64 processes take 20 s. Skipping the node without those reads would send its whole
share to the replicas after a short outage, or for one stopped process. A fetch without a timeout is unchanged.

**Open.** Above 1,000 sites there are no such reads. Timeouts then also come from an overload, which a connection from every
site to every process could worsen. That was not measured.

**Test.** `tests/transport/test_silent_machine.py`.
