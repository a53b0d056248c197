# A healthy leader is replaced about once in an hour of overload (open)

**Found by** `taskset -c 30,31 python benchmarks/fault_machine_loss.py --overload-minutes 60 --seed 90107`, which [had failed before](performance-runs.md) on cores that other jobs shared.
It was repeated unchanged while `taskset` kept other work off those two cores. That work shared the memory and the disk, at a load average of 30 to 140.

| Commit | Result | Failovers | Suspended, suspected or lost workers |
|---|---|---|---|
| d6c45a67 | **Failed.** All 6,552 updates counted. | 1 | 0 |
| 5d76f160, repeated to keep the logs | **Failed.** All 5,832 updates counted. | 1 | 0 |

**Symptom.** In the second run, a follower took over 9 s after a commit, and the leader noticed that 1 s later. Neither logged anything before. That round took 25 s, against a usual 6 to 10 s.

**A wrong guess.** The other work seemed to stall the disk. A probe that synced a file on it three times a second saw no delay over 0.5 s, and no etcd member logged a slow sync.

**Not tried.** The cause is unknown. The renewal's thread needs the interpreter's lock, so one long garbage collection or native call of the leader would stop it, and at a tenth of a core 0.3 s of such work lasts for a whole timeout.
Logging the longest gap between two renewals, beside the collector's pauses, would decide that.

**Test.** Only that command shows it.
