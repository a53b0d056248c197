# Several studies on one enrollment

## Problem

A second model needed new servers, a new authority and a new enrollment at each hospital. Its privacy budget was separate, although the patients are the same.
A pilot among five of 400 enrolled hospitals took 395 commands.

## Design

Each study is a whole federation with its own replica and worker processes, under `studies/NAME.ID/` in etcd and in each data
directory. The existing federation is the default study. It stores the enrollment and the catalog, and its nodes run the other
studies' processes as children. The options below were compared by reasoning, except where they name a test.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Isolation | Processes | One process for all: one study's crash or long step stops the others. |
| A site's files | A further study's are in `studies/NAME.study/`. That path alone identifies the root and the study, so the code still passes one path, and only the owners of shared files look for the root. | A new argument in the 52 modules that take the directory. Finding the root by its `connection.json`: after that file's loss, a study would get the default policy. |
| Invitations | An allow list in every study: its registry. The leader, each replica's chunk reads and every route of a worker check it, through the list that a restore already needed. | A deny list in the default study: a field that a later change dropped silently let another study's site fetch the default model, in a test. Secret digests: two studies from one model share them. |
| When that list applies | From the first further study, or the first restore | Always: each new leader would send 10,000 IDs to every worker of a federation that has no use for them. |
| Addresses | Servers use each port plus the study's offset. Sites and operators use the default study's port, whose process passes the socket and the ClientHello on. | Offsets for sites too: a new firewall rule at every hospital without a gateway. Racing both ports: two paths to test, and a server name that depends on the winner. A proxy in the default process: it would copy every byte. |
| Reuse of an offset | Never, also not by a restore | All studies present the same certificates, so a process that missed the change would reach another study. |
| A site's lookup of the offset | At each start, and again while no replica of the study answers | A copy on disk: after a restore of the default study, it could name another study's ports. |
| Membership | It stays in the default study's keys. Other replicas poll them, and their leader copies the revocations and the named operators. A further study has no route that changes the enrollment. | A separate prefix needs a migration. |
| Revocation | Each commit also compares the key `revocation-count` | Polling alone counted a revoked site in the simulation, if the commit was already on its way to etcd. Waiting for every study would let one failed study block a revocation. |
| Creation and restore | The operator builds one data directory and uploads it; the usual first vote copies it. | Two separate paths. |
| A finished study | It runs until `study archive`. | Stopping it when idle, which an earlier version did: a stopped study repairs no replaced disk. |
| Masking | Refused at creation | One mask service for each study needs a key for each study in the policy, and was never run with real mask nodes. A service orders seals by round, so it cannot serve two histories. |

## What sharing broke at a site

- The ledger permits only its 32 latest updates. A fast study would have displaced a slow one's pending update, so the limit is for each study.
- Two studies from one model can produce the same update ID and base, so the ledger's keys and the searches of the egress log name the study.
- Two data checks that start together both read the old history, so their reports could differ by one patient. The history is now written under a lock, and a report whose history has changed is prepared again.
- The charges in saved training, from which a lost ledger is rebuilt, are in every study's directory.

## Tests

`tests/studies` has the life cycle and the isolation, on real processes. In `tests/deterministic/test_further_study.py`, the test writes the default
study's keys itself. The checker knows no revocation, so the revocation cases omit P7, and the masked one also P4.
A wrong guess: a sealed round keeps a revoked site's update in its ledger, and holds its blocks.

## Fault runs

`python -m blockfed.testing.faults run DIRECTORY --two-studies`, once each, on 3 cores of a loaded machine. The same site directories train both studies, with the checker's probe model.

| Options | Faults, with nested ones | Submissions in each study | Violations | Slowest recovery of both |
|---|---|---|---|---|
| `--seed 1 --round-seconds 2` | 53, of all 40 basic types | 1,402 and 1,394 | 0 and 0 | 16 s |
| `--seed 2 --round-seconds 3 --regions`, only the 8 types for regions | 11 | 312 and 331 | 0 and 0 | 21 s |
| `--seed 3 --round-seconds 3 --mixed`, with PyTorch's continuous loop, and 5 types | 6 | 398 and 384 | 0 and 0 | 33 s |

The faults select the default study's leader, so they hit the further study's only by chance. The rollback, full disks and corrupt chunks affect the default study alone.

## Eight studies at once

The target is a small study's turnaround within 1.25 times its own, beside a large one. **It was missed** in the only run, `python -m benchmarks.concurrent_studies`, in which all servers and
sites shared 3 cores of a loaded machine. A study of 1 MiB ran beside one of 32 MiB without pauses, and six more of 1 MiB. Each figure is from 15 rounds, in the order of the run.

| | Median, in seconds | Maximum |
|---|---|---|
| Alone | 0.30, 0.28, 0.32 | 0.70, 0.91, 0.39 |
| Beside the others | 0.68, 0.46, 0.46 | 0.99, 1.51, 0.90 |

That is 1.5 to 2.3 times. The studies share no lock apart from etcd's writes, so the likely cause is the shared cores; that was not measured, and nothing gives a small study priority.
A creation took 4 to 8 s. An idle further study, with three replicas and two workers, used 0.1 cores and 400 MB in all.

## Open points

- An invitation cannot be withdrawn from one study alone.
- A further study's replica does not ask the etcd supervisor to confirm its member's history, so only witnesses expose an old disk.
- A restore leaves the old keys and directories. The default study's snapshot reads every study's keys under its lock.
- A new connection to a study waits for one turn of the default study's process, and fails while that process is down.
- A restore of the default study forgets the offsets of later studies. A site's job that makes no call during the whole outage keeps its offset, which another study may then get.
- No budget limits a study's versions on a replica's disk, so a full disk affects all studies.
