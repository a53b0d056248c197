# Handing over leadership at shutdown

A stopped leader looked like a crashed one, so the others waited for the leader timeout of 3 s. It now
marks the leader key as resigned after its term has ended and before its etcd member stops. Deleting
the key would be simpler, but would reset the epoch that fences the workers.

Seconds from SIGTERM until another replica answers `status`, with three replicas on one 32-core
machine at a load average of about 70, in alternating runs of three trials:

| | Run 1 | Run 2 |
|---|---|---|
| Timeout | 3.99, 4.15, 3.77 | 4.17, 3.53, 3.35 |
| Resignation | 0.35, 0.38, 0.44 | 0.34, 0.17, 0.17 |

What remains is mostly the followers' poll interval of 0.25 s. While three replicas and two workers
restarted in turn, two sites completed 46 rounds, the longest in 0.93 s, and each counted both sites.
