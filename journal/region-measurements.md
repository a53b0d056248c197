# Testing and measuring regions

The targets for `tuvara-global` are about bytes on links, each region's p99, and a region's loss. None could be observed:
the deterministic simulation had one latency for all links, and the simulator counted only its sites' payloads.

## Emulating the links

| Option | For | Against | Result |
|---|---|---|---|
| Network namespaces and a packet router | Real TCP | Needs root, so it cannot be what `blockfed simulate` does by default | Not built |
| Counters in each process's transport | Also works on separate machines | Omits etcd and TLS, adds no delay, and the system would report on itself | Not built |
| Everything through the [partition relay](partitions.md) | One mechanism | Python would copy 600 GB in a round, on the cores under test | Used by the fault runs |
| The relay, which a site bypasses inside its own region | Counts every byte that crosses, and copies little else | It terminates TCP, so there is no slow start and no window limit. It also copies the backups inside a region. | **Chosen** |

A simulated site reaches another region's server on a port that is reserved for its own region, so one process can hold sites of all three.
The site is not told its region: it has to find the nearest one from the delays.

Before there were groups, 60 sites with M = 12 MB sent 25.6 and 27.4 M across regions in two rounds, with lossless compression.

## The question for separate machines

One machine answers how many bytes cross, and whether each promise holds. It leaves two questions:

1. Do the sums and steps of a 2.4 GB model fill paths of 80 to 250 ms? That depends on TCP's windows and on the number of streams, and the relay has neither.
2. What does a region's power loss cost, and is every acknowledged version intact after it? A stopped local process keeps its page cache, and leaves its cores to the others.

The smallest cluster has three replicas, and two worker machines in the smallest region, so that it has a backup. In proportion to the sites, that is
7, 4 and 2 worker machines of 2 cores. As many site machines of 3 cores saturate them: 29 machines and 71 cores.
