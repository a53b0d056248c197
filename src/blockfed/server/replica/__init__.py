"""Durable storage of versions: votes, catch-up, retention and repair.

A replica's data directory has:

- `chunks/DIGEST`: One chunk or step
- `chunks/ID.pack`: About 16 MiB of steps, and of chunks below 64 KiB
- `chunks-*/`: Optional, on further disks: a share of the same files
- `versions/NUMBER-DIGEST.jsonl`: The manifest and the ledger, one line each; `.gz` if old and
  large. An empty file marks a lost record.
- `candidates/`: The same, voted for and not yet seen committed. Also an
  empty directory, at which older releases exit.
- `actions.json`, `budgets.json`, `charges.json`, `evaluations.json`, `retained-versions.json`,
  `statistics.json`:
  Copies from etcd, for `restore --survivor`
- `restore-point.json`: The values with which etcd starts after a restore
- `etcd/`: The member's data, and the identity that exposes an old disk
"""
