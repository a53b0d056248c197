# Small updates go to few workers

## Problem

Every site sent to, and fetched from, every worker that owns one of its chunks. With cold connections, each of them costs a handshake, whatever the update's size.
4,000 sites on 29 workers made 116,000 requests each way, and needed 2.3 times as long as 400 sites for the same bytes.

## Options

| Option | Result |
|---|---|
| A group for each pair of workers | A prototype with configured subgroups worked. But a group is named at a worker's start and recorded in etcd, and the loss of a pair defers its sites to the next round. Forming pairs automatically would change both. Not built. |
| Send everything to the home worker as stolen chunks | No change at the leader. But stolen chunks have only a quarter of the memory, which no grant reserves, and each batch asks every worker twice about every upload. Rejected on paper. |
| **Chosen:** delegates that the grant names | The staging space is reserved there, and a batch asks only them. Owners, backups and voids are unchanged, because an owner adds a delegate's partial sum as after work stealing. |

An accepted update is therefore in the owners' sums and their backups, as any other. Before that, it is at one worker, whose loss costs its sites one small resend.

## The threshold

`tuvara` with 200 sites, 8 workers and cold connections, on 4 cores of a loaded machine. The delegate count changed with each round of one run, so each cell has two verified rounds.
Cells are the CPU seconds of servers and sites together, and the p99 in seconds.

| Mean update | All owners | 4 delegates | 2 | 1 |
|---|---|---|---|---|
| 16 kB | 10.3, 9.5; 2.7, 2.5 | 7.0, 6.7; 1.8, 1.8 | 5.9, 5.6; 1.5, 1.4 | 4.7, 4.8; 1.3, 1.2 |
| 0.8 MB | 11.5, 7.5; 3.1, 2.0 | 9.8, 7.9; 2.5, 2.0 | 6.7, 5.4; 2.1, 1.4 | 4.6, 4.3; 1.4, 1.1 |
| 3 MB | 11.5, 11.4; 3.4, 3.7 | 10.3, 10.1; 3.5, 3.5 | 7.9, 11.0; 2.6, 4.3 | 6.8, 9.8; 2.2, 4.9 |
| 12 MB | 37.7, 29.1; 13.4, 10.3 | 23.8, 31.1; 8.2, 12.0 | 24.5, 28.0; 8.6, 12.3 | 18.7, 23.0; 6.6, 9.8 |

The second rounds of the last two rows ran beside other tests. A further worker costs a site and the servers about 4 ms, and a megabyte each way about 7 ms.
So a request of 4 MiB spends a seventh on its connection, and that is the threshold. Fewer delegates were cheaper at every size here; on separate machines, they also concentrate a site's bytes on fewer links.

Three limits raise the count:

- A delegate sends the float32 sums of its range in each batch, and caches that range for downloads. So a range has at most 32 MiB, and an eighth of the staging memory.
- A delegate needs 16 sites of each block. [Agreement](../docs/data-quality.md#naming-a-bad-site) compares the sites at one worker, so 14 pathology sites on 8 workers would otherwise have no score.
- Above half of the workers, the update goes to the owners.

With 2,000 tiny updates and 4 workers, delegates alone took the p99 from 12.7 and 14.6 s to 8.9 and 10.7 s.

## Left out

- Delegated uploads join no compaction and no early sum, whose memory at a delegate no account has. With 4,000 updates of 15 MB, that leaves six serial batches, of which the last ends 5 s after the last byte.
- Homes are a hash modulo the worker count, so a worker's loss moves most sites, at one handshake each. A worker's `--weight` has no effect on them.
