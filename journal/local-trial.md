# A trial of the user's own script

## Problem

`blockfed simulate train.py` answered "invalid TOML", so a trial study needed its own launcher. Each site's process had 580-660 MB resident,
which limits a trial sooner than the cores do.

## Options for a limit on concurrent sites

They were compared on paper. Only the last was built.

| Option | Result |
|---|---|
| A pool that waits for each script to end | The first sites train the whole study alone. |
| A semaphore in the loops, or SIGSTOP | Limits the CPU time, but not the memory. |
| Sites as threads | Scripts share random generators and signal handlers. |
| **SIGTERM after a site's update, and a new job for the next round** | Any script works unchanged, and both loops already save their progress. Each update costs a start, and the optimizer's state. |

The command changes no setting. It closes a round by its number, so a race with the deadline closes no second round. A round that reaches its deadline
first lacks some sites, as in production, and those start first in the next one. Read-only sites are outside the limit, because nothing marks the end of their work.
