# Hyperparameters and script digests

## Problem

In a trial study, the only way to change the sites' learning rate was a version named `lr-0.1`, which each script parsed. Version numbers
were no schedule, because empty rounds and rollbacks advance them. Nothing recorded which script a site ran.

## Options

They were compared on paper. Only the chosen ones were built.

| Where the table travels | Result |
|---|---|
| The reply to a fetch, like frozen blocks | It applies at once, but two sites can train one base with different values, and no record says which. |
| **The manifest** | An update's base names its values, and caches, named versions and backups have them without further code. A change waits for a commit. |

| The count of rounds | Result |
|---|---|
| The block's revision | A rollback raises it, and a restore raises it for each skipped number. |
| A walk over the ledgers | Sites cannot read them. |
| **A field of the block's entry** | A rollback restores it with the values. An upgraded federation starts at 0. |

A rollback keeps the hyperparameters, like every setting: the usual sequence is to lower a rate, and then discard what the old one did.

| Where the digest travels | Result |
|---|---|
| Telemetry | It is in neither the outbox nor the egress log, so a resend would name the next job's script. |
| **The declaration** | Stored, logged and replayed with the update. It is not in the update's ID, so a retry stays one. |

The digest covers one file. That of all imported modules would differ among sites with their library versions, and identify nothing.

## A trap

The store skips a write that changes nothing, and Python takes `1`, `1.0` and `True` for equal. It now also compares the encoded settings.
