# Recovering a lost worker's sums

A worker holds the only weighted sums of its chunks, in memory. When its machine is lost in the
middle of a round, the accepted updates must still count, even if their sites have gone offline.

**The batch backup won and stays.** It is the only design that lost no contributor on slow links.
Resend only is slightly cheaper while nothing fails, but one offline site voids its round. Double
write doubles the traffic on the scarcest link, the site's.

## The designs

| Design | While healthy | After a loss |
|---|---|---|
| Batch backup (the product) | After each batch, a worker copies its new sums to a worker on another machine. | New owners copy the sums from the backup. Unfinished uploads resend the chunks that moved. |
| Resend only ([patch](alternatives/recovery_resend_only.patch)) | No copies. | The lost sums restart from zero, and every accepted site resends just those chunks. If one has not done so when the extension ends, the round is voided: its share cannot be subtracted from the surviving sums. |
| Double write ([patch](alternatives/recovery_double_write.patch)) | A site sends each chunk to the owner and the backup, and both fold it. | As the batch backup. Unfinished uploads send the copies that are missing. |

Both patches apply to 7bc3c9a, and each passed 300 schedules of `python -m tests.deterministic`,
with over 2,000 node faults. Resend only needed the most new protocol. The loss must itself be
recorded as a batch, or an owner that returns from a partition would offer its old sums under the
current batch ID, and the resent updates would count twice.

## Method

[`recovery_compare.py`](alternatives/recovery_compare.py) runs `blockfed simulate` against three
replicas and four workers, each of which counts as a machine. "Kill" sends SIGKILL to one worker once
40% of the sites are accepted (40-53% in practice). With "offline", every tenth site answers no
request to resend after it is accepted. The designs alternated three times. **All 54 runs were
verified** against the float64 reference.

The machine was a 32-core AMD EPYC virtual machine with a load average of 30-120 from other work.
Bytes and counts are reliable; time and CPU differences below about 20% are not. Turnaround lists
all three runs, and the other columns are medians.

## Unlimited links

`tuvara` with 200 sites at scale 0.02: 4.4 GB each way, on three cores for each cluster and its
sites. The round closes when all are accepted, and offline sites return after 15 s.

| Scenario | Design | Turnaround, s | Upload, s | Server CPU, s | Site CPU, s | MB sent per site | MB between workers | Counted |
|---|---|---|---|---|---|---|---|---|
| Healthy | Batch backup | 10.4, 9.3, 10.3 | 5.6 | 16.9 | 10.1 | 22.1 | 223 | 200 |
|  | Resend only | 10.6, 7.9, 9.8 | 5.3 | 15.9 | 9.3 | 22.1 | 0 | 200 |
|  | Double write | 10.8, 27.9, 11.0 | 8.0 | 18.5 | 12.9 | 44.1 | 0 | 200 |
| Kill | Batch backup | 11.9, 10.2, 16.9 | 8.1 | 18.4 | 10.9 | 23.1 | 249 | 200 |
|  | Resend only | 12.4, 8.5, 11.5 | 7.5 | 17.9 | 10.6 | 25.5 | 0 | 200 |
|  | Double write | 12.7, 30.0, 13.2 | 9.6 | 20.8 | 14.4 | 47.3 | 40 | 200 |
| Kill, offline | Batch backup | 12.7, 10.5, 17.8 | 8.8 | 19.2 | 11.4 | 24.3 | 296 | 200 |
|  | Resend only | 22.6, 21.5, 21.7 | 8.1 | 23.2 | 12.4 | 26.6 | 0 | 200 |
|  | Double write | 13.0, 26.5, 12.9 | 9.9 | 21.2 | 14.9 | 47.5 | 40 | 200 |

The second run of double write and the third of the batch backup's kills are outliers, probably from
the other load. Resend only waits for as long as any accepted site stays away.

## `tuvara-day` links

100 sites at scale 0.01, of which 90 are on time, in a 50 s round whose link rates and batch delay are
scaled with it. Turnaround includes about 25 s of waiting for the deadline. Offline sites return
only after the commit.

| Scenario | Design | Turnaround, s | Upload, s | Server CPU, s | Site CPU, s | MB sent per site | MB between workers | Counted |
|---|---|---|---|---|---|---|---|---|
| Healthy | Batch backup | 41.8, 41.4, 41.9 | 13.5 | 35.8 | 8.6 | 11.2 | 300 | 90 |
|  | Resend only | 42.4, 41.5, 42.0 | 13.7 | 33.3 | 8.5 | 11.2 | 0 | 90 |
|  | Double write | 45.4, 45.1, 45.1 | 25.6 | 49.8 | 9.8 | 22.5 | 0 | 89 |
| Kill | Batch backup | 41.4, 41.5, 41.5 | 14.0 | 35.8 | 8.9 | 12.0 | 317 | 90 |
|  | Resend only | 41.8, 41.4, 42.0 | 16.9 | 33.9 | 9.4 | 13.6 | 0 | 90 |
|  | Double write | 52.2, 49.6, 55.2 | 25.7 | 50.7 | 10.8 | 26.3 | 21 | 88 |
| Kill, offline | Batch backup | 41.4, 41.3, 41.4 | 13.9 | 36.1 | 9.0 | 12.0 | 310 | 90 |
|  | Resend only | 51.6, 51.5, 51.7 | 14.1 | 51.0 | 12.0 | 24.6 | 0 | 79 |
|  | Double write | 55.2, 51.3, 49.6 | 25.6 | 49.7 | 10.7 | 26.2 | 21 | 89 |

- **The batch backup** hid the loss: no later turnaround, 7% more bytes per site, all 90 counted.
- **Resend only** cost 21% more bytes per site if all were online. With offline sites it voided the
  round in all three runs: every other site uploaded everything again, the commit came 10 s late,
  and 11 on-time sites were not counted.
- **Double write** nearly doubled the upload time, so one on-time site missed the deadline with no
  fault at all. Its loss was no cheaper either, because re-placement changes both owners and backups.
  Promoting the backups instead might avoid some of that resending, but not the doubling.

## A wrong guess

The backup was expected to add 5-10% to the uploaded bytes. It adds 5% when sites arrive together
and batches are full, but **about 30% on `tuvara-day`**. Arrivals are spread out there, so the batch
timer fires after a few updates, and each batch copies every block that it touches. That traffic
stays inside the data center, and its CPU cost was within the noise. A longer
`batch_delay_seconds` would reduce it, at the price of later acceptance and more staging space; that
was not measured.

## Not measured

Full size, separate machines, and a silent loss, whose detection takes the same timeout in all three.
