# Support one previous release

## The problem

Release 0.3.1 ran beside every peer since 0.2.0. A review counted 145 lines in 59 files that mentioned a feature level.
Most of the branches for levels 1 and 2 ran only in a test that forced the level, and some ran by accident: the tests of a
replica's history defaulted to level 1, so three of them pinned the call counts of a path that no new federation took.
Sites of 0.3.0 can also fetch zeros and report a wrong epsilon, which no server can repair.

Peers below protocol version 3 are now refused at the head of each request and reply. That left one question: what does a
stored level of 1 or 2 mean once the code for it is gone?

## Options for a stored level below 3

| Option | Result |
|---|---|
| Refuse to start | Data of 0.1.0 would open only through an installation of 0.3.1. |
| Leave it to the usual rise, which waits for every node | A lost worker holds the level for ever. Meanwhile the leader writes fields of level 3, and a replica of 0.3.0 that reads level 2 starts and fails on them. |
| Raise it in the decoder | The same, until the next write of the state. |
| **Raise it at the start of each term** | One write, before the term serves. An old replica then exits with the usual error that names the level. |

The rise to 3 needs no check of the nodes: any node that can talk to this leader has protocol version 3.

A cluster of 0.3.1 can itself be held at level 2, by a lost worker. Its leader would then fold a wide masked update into a
narrow sum. A site used to avoid that by not widening. It now refuses such servers when it reads its profile, and the manual
asks for level 3 before a rolling upgrade.

## What stays

- The readers of stored data: `infer_legacy_encoding`, `LegacyStep`, and the defaults of old records. Workers no longer write
  a `LegacyStep`, because 0.3.1 reads `steps`.
- `OMIT_IF_EMPTY` in every stored or signed record. A digest of an outbox record or a ledger is that of its encoding, so
  writing a default would change it. Only a few fields of commands lost the annotation.
- `encrypt_files`, `has_wide_sums` and `feature_level` in messages. They no longer vary as they did, but 0.3.1 acts on them.
- The schema's upload encoding is always permitted, because an outbox of 0.2.0 holds no other.

The change deleted 352 lines of source and added 159. The stored directories of all four releases open, and reach level 4.

## Again for 0.5.0

The minimum is now protocol version 5, of release 0.4.1, and a term raises a lower stored level to 5. The checks for levels 4 and 5 were bare numbers,
so finding them took four different searches. A new check names a member of `Feature`.

- The marker that stops a release before 0.4.1 from deleting packs no longer waits for the level: every release that may still run on the directory accepts it.
- The frozen base still stores small chunks as single files, so the chunk writer keeps that path. I first deleted it as a writer for level 3.
- `accepts_polls` and `encrypt_files` are constant, but 0.4.1 acts on them. A site still writes the data check's `statistics.json`, which 0.4.1 imports.
- The test of second maskings ran current sites on servers of 0.3.1. Now that release writes everything, stops, and the current one opens it.
