# Worker groups, one writer of etcd, and layers

## The problem

`LeaderContext` had 34 attributes and 30 methods, and 35 files used it. Whether the workers' assignment was still valid
was a flag of the scheduler, which four steps cleared and set by hand. Eight files wrote etcd, and `retention.py` assigned
the store's state from outside. Regions need several placements under one leader, which none of that allowed.

Splitting the coordinator into packages by topic did not help by itself. The packages imported each other in cycles,
because each topic has a pure part below the context and a step above it: `state` imported `rounds.round`, and `rounds.commit` imported `state`.

## Options for the import contract

| Option | Result |
|---|---|
| Layers of packages, with ignored imports | The list of exceptions would be the real structure. |
| Layers of single modules | No file moves, but the contract cannot be exhaustive, so a new module is unchecked. |
| **Move the pure modules to `rules/`** | 24 files move. The contract is exhaustive, and has no exception. |

`transport` needed three moves and `site` two.

## What a group owns

`WorkerGroup` has the pool, the assignment with its admission, the open batch, and whether the assignment is still valid.
It imports neither the state nor the context: the leader passes the function that builds a reconcile.

The design review also put the uploads there. They stay with the leader's table of updates, because "at most once" is
global, and a site that changes its group must meet its earlier upload. An upload will name its group instead.
The steps still read `context.group`; with several groups, each needs it as an argument.

Handlers that touch only the state get a `LeaderTerm`, which has three attributes.

## Writes

Every write of a term is a method of `StateStore`. The first state has no store yet, so `state/initial_state.py` writes it.
Two writes keep their own fence and take no lock, so that they delay no commit: privacy charges and observations.
`tests/test_structure.py` fails for a write outside `state/`.

## Cost

The review expected this to delete 150 lines. It added about 115, mostly the headers and imports of new modules.
The deterministic suite passed with only its imports and attribute paths changed, and detected each of its mutations.
