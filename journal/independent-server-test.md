# An independent test of the servers' changes in 0.4.0

A tester that wrote none of the code checked commit 4c00131 against the guarantees and the manual. The findings describe that commit.

## A run under load

30 sites used `Client` for 507 s, with three replicas, four workers and 3 s rounds, on an overloaded 32-core machine. 26 node faults of
13 types killed, paused, partitioned and erased nodes, and twice killed all of them. Sites had 13 kills or pauses, and 84 crashes during an upload.

An observer recomputed 132 versions with 2,235 updates in float64 from the sites' own records. It found no wrong value, fetch, outcome or evaluation mean.
All 29 refusals were for a base that was stale, and none ended an accepted update that was persisted or whose client stayed open. The run had no secure aggregation.

## Findings

Each was reproduced on a local cluster, passes without its trigger, and passes on release 0.3.1.

| Trigger | Effect | Cause |
|---|---|---|
| A wildcard in `model.lookup_tables` matches the second name of a tie in a `torch.save` file, and another tensor | The token table is an ordinary parameter, without an error. | `init` keeps a tie's first name, and the patterns of `[model]` ignore the others. |
| A version has an RMSE of 50 at one site and 0.9 at five. Another has 1.0 at that site and four more. | `--best` returns the first, with a warning in place of the documented error. | `_is_ambiguous` compares site counts, so one absent site hides the failure. |
| Sites of 1,900 and 2,500 examples join three of 10 | For one round, their weights are 1,900 and 120. | The limited count ignores the round's other new sites. |
| A round commits between a revocation and the new enrollment of the same name, as in a key replacement | The best version is deleted, and `--best` returns a worse one. | Retention omits a revoked site's reports at once. |

## Cases without a finding

- `--best` after repeated rollbacks, failovers, a revocation, and a site that reports in percent; after a restore from a backup, with `--survivor` and with `--revoke`.
- Untrained blocks after an extension and after rollbacks. A repeated `model extend` after its commit, with the same or other content.
- Masked sums at capacities from 12,289 to 2^30. At 2^45 the sites warn of the noise. Sums beyond the capacity were held, never wrong.
- Accepted masked updates across two lowered limits, a registration, a void and a failover. `round set-capacity` refused while they were pending.
- A wrong guess: a version that is best only without one site's value does not displace the true best one from retention.

With K = 1 and two sites whose norms differ 1,000-fold, the guard keeps refusing the larger, as in 0.3.1.

## The changed fault tests

The rules for accepted updates are stricter than in 0.3.1. The deleted cases need a refused release or the former variable scale, except
one expected failure of `test_feature_level.py`: a late worker after the restore of a 0.3.0 backup, which still opens. Two checkers became less strict:

| Checker | Change | Evidence that it can be stricter |
|---|---|---|
| `history/contributions.py` | A count above 200 medians justifies any number of holds. | In 30 new `--combined` seeds, from 77001, no block had more than one such hold. |
| `simulation/reference.py` | The masked tolerance is 16 times as large for 12 sites of `tuvara`. | Every element of three such rounds is within the former tolerance. |

## What became of the finds

| Find | Result |
|---|---|
| A pattern misses a tie's second name | Fixed: each pattern in `[model]` also applies through the aliases. The first fix still refused a pattern that matched only a second name, and `model extend` ignored a new one. One function now matches for all of them. |
| An absent site hides a failure from `--best` | Fixed by a stricter rule: an omission that decides must apply to every compared version. Site counts cannot show which site was absent. |
| A key replacement deletes the best version | Fixed: while a site is revoked, the best versions by the ledgers' means are retained too. |
| A new large site gets less weight than a smaller one | Open, for one round. Limiting it to the ordinary limit instead would give an inflated count 98% beside three equal sites. |
| The simulator's wider masked tolerance | Reverted. |
| The checker excuses any number of holds beside an outlying count | Fixed: it excuses one for each block. |
