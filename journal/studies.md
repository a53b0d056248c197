# Several studies on one enrollment

**Not in the product.** [alternatives/studies.patch](alternatives/studies.patch) has the servers, the operator's commands, tests and a
manual page. The hospital's side is missing, and without it nothing enforces one policy and one privacy budget.

## Problem

A second model needs new servers, a new authority and a new enrollment at each hospital. Its privacy budget is separate, although the patients are the same.

## Design

Each study is a whole federation with its own replica and worker processes, under `studies/NAME.ID/` in etcd and in each data
directory. The existing federation is the default study. It stores the enrollment and the catalog, and its nodes run the other
studies' processes as children. The options below were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Isolation | Processes | One process for all: one study's crash or long step stops the others. |
| Addresses | Each port plus the study's offset; the gateway already routes by port | Passing sockets by SNI needs no firewall change, but changes every connection of the default study. |
| Reuse of an offset | Never, also not by a restore | The first plan freed it at archiving. All studies present the same certificates, so a process that missed the change would reach another study. |
| Membership | It stays in the default study's keys. Other replicas poll them, and their leader copies the revocations. | A separate prefix needs a migration, which 0.3.1 could not read. |
| Revocation | Each commit also compares the key `revocation-count` | Polling alone counted a revoked site in the simulation, if the commit was already on its way to etcd. Waiting for every study would let one failed study block a revocation. |
| Invitations | An allow list in each study, and a deny list in the default one. Followers and workers check it for chunk reads. | Secret digests alone: two studies from one model share digests. |
| Creation and restore | The operator builds one data directory and uploads it; the usual first vote copies it. | Two separate paths. |
| A finished study | Its processes stop after 60 s without a request, and `OPEN_STUDY` starts them. | Stopping at the final commit: sites could not fetch or evaluate that version. |
| Masking | One mask service for each study; shared mask nodes are refused. | A service orders seals by round, so it cannot serve two histories. |

## What was tested

One run each, on a loaded machine:

- `tests/cluster/test_studies.py`: 8 of 8 in 40 s, with three replicas and two workers. They cover a study's crash and rollback, a
  revocation, uninvited sites at every node, one token for two studies, `--from`, archiving, a restore, and a finished study's stop.
  `Client(study=)` does not exist, so a stand-in copied the site's credential to a second directory with the study's ports.
  That tests the servers, and says nothing about a shared directory, policy or budget.
- `tests/deterministic/test_further_study.py`: 6 of 6, of which three are random schedules with the history checker. The test writes the default
  study's keys itself. The checker knows no revocation, so the revocation cases omit P7, and the masked one also P4.
  A wrong guess: a sealed round keeps a revoked site's update in its ledger, and holds its blocks.

## Open points

1. The hospital's side: `study=` in `Client`, both loops and the site's commands; `allowed_studies`; a subdirectory for each study's
   outbox, cache, attestation, pinned profile and mask key; one egress log and budget.
2. The patch's `Session(study=)` is provisional. Renewals, announcements and `MERGE_CHARGES` must go to the default study's leader.
   It must also follow `connection.json`, open during an outage, validate the name, and end its calls once the study is archived.
3. `OPEN_STUDY` and `LIST_STUDIES` do not filter by a named operator's studies, and `operator add` has no `--study`.
4. `protocol/` exceeds the limit of 30 modules; merge `study.py` into `studies.py`.
5. Never run: the existing test suite with the patch, the two-study fault run, the eight-study target of 1.25x, `cluster up` and several worker
   processes, the gateway, regions, an external etcd, a rotation, a masked study with real mask nodes, and 0.3.1 sites or servers.
6. A further study's replica does not ask the etcd supervisor to confirm its member's history, so only witnesses expose an old disk.
   A stopped study copies nothing to a replaced disk. A restore leaves the old keys and directories. The default study's
   snapshot reads every study's keys under its lock. An invitation cannot be withdrawn from one study alone.
