# Finishing a study

## Problem

Nothing ended the training. In a trial, eight continuous sites used 121 CPU seconds in the 45 s after `round pause`, and logged no pause.
The last version's card had no evaluation, and a site's exception raised no alert while seven others waited.

## Options

They were compared on paper. Only the chosen ones were built.

| What is finished | Result |
|---|---|
| The cluster, by a flag like the pause | Each of a site's waits needs a second exit, and the flag races with the last commit, so a site could evaluate the version before it. |
| **A version, by a field of its manifest** | Every site already waits for the next version, and evaluates it. Backups and rollbacks carry the field. |

A manifest is immutable, so a resumption commits an empty round. That also gives sites a new base: the ID of an update that was refused stays refused.
etcd holds only the requested state, and a round is due while the latest version differs from it. A new leader thus needs no recovery step.

| An update that misses the final version | Result |
|---|---|
| Accept it, as in a pause | Its loop waits for an outcome forever. |
| **Refuse it** | Sites of 0.3.1 log the reason's text. At most one round of a site's training is lost. |

| An accepted update that a void has discarded | Result |
|---|---|
| Finish without it | Breaks the promise of an acceptance. |
| Count it in a second final version | Sites have left, and alone it is below K, so every block would be held. |
| **Continue the rounds until it is resent or stale** | Up to `max_staleness` rounds beyond a budget, after a double fault with an offline site. |

The first plan had the command request a close at each poll, like `round close`. That would have made such an update stale within seconds.

A plateau counts rounds that advanced a block. Counting versions would finish a study whose blocks are merely held, because its metric stays equal.

## The loops

`join_federation` evaluates in its body, so the last evaluation needs one more iteration. A script that ignores `is_finished` trains it in vain.
A `with` block cannot end its body's loop, except by an exception that it then suppresses. That skips the rest of the body, so it happens only after
one `finish_step` has returned with `is_finished`.

## Exceptions

A generator gets `GeneratorExit` for `break` and for an exception alike, so `sys.excepthook` supplies the class. An `atexit` hook could not start the client's
thread in Python 3.12.0 to 3.12.2. The errors are in the cluster's state, because a restore drops the leader's observations.

## Checks

The first run of `python -m tests.deterministic --steering` failed seed 9: the finish sealed a masked round while every worker was down and a member was offline,
so the final version held its blocks. That is the documented loss of a sealed update, which the new scenario did not yet record. A finish does not repeat such a round.

Seeds 4 to 103 then passed, with 300 finishes, 648 node faults and 95 voids. Without the wait for voided updates, the history checker reports the missing one.
After regions were added, seeds 200 to 223 passed. So did 300 to 317 with three regions (`regions.add_regions`) and faults of single nodes.
