# Results by site

## Problem

In a trial study, a mean accuracy of 0.82 concealed a site at 0.07. A release refused reports after 32 rounds, a wrong report could not be corrected, and
an export lacked the private head. With today's head on an older release, the sites' accuracies differed from the reported ones by up to 0.11.

## Options

They were compared on paper. Only the chosen ones were built.

| Where a late report is stored | Result |
|---|---|
| Any ledger, without a window | Finding a version's reports, or a duplicate, reads every later ledger. |
| Keys of its own in etcd | A second store for backups, limits and the audit, which grows without a bound. |
| **The ledgers of a second window, which the request opens** | The state has only each window's start. A request costs 33 more ledger reads, which the leader caches while it is open. |

A ledger has no mean for such a version. Its means thus remain those of the recent versions, which the regression alert relies on.
An expired request stays in the state, because it locates its reports. That is the reason for the limit of 256.

An exclusion is a filter at each read, like a revocation, so it can be undone. If a ledger of the window is lost, only a stored mean remains, which has the excluded
value. That metric is then omitted. A corrected value cannot replace a report, because a retry could not be told from a correction.

| How a loop answers | Result |
|---|---|
| An extra round, or a call of `on_version` | A script for 0.3.1 would train its private head on the old version, or save it as its newest checkpoint. |
| A separate job | It needs a second accelerator, and someone at each hospital to start it. `Client` still allows it. |
| **A callback of its own, between two versions** | The module's shared values are about to be replaced anyway, so nothing is copied but the private blocks. |

While the old private blocks are in the module, every save at an exit is disabled. Under FSDP2, an exception cannot restore the other ranks' shards,
and the exit would otherwise gather them into `private.safetensors`. The current values were saved just before.

| Which private blocks a site keeps | Result |
|---|---|
| Those of named versions | A version gets its name after its evaluation, when the site has trained on. |
| Those of all versions | 144 files a day. |
| **Those of retained versions, within 2 GiB, and of all named ones** | One more write of the private blocks in each round, and one request in the background. |

A site without them skips the request. Evaluating with a newer head would report the error of 0.11 above as the release's result.

## What changed on the way

The worst site was first a part of each mean in `version show --json`. Two existing tests compare those objects whole, as a user's script might, so it has its own key.
The first version pruned the cached ledgers of a requested version at each commit, which would have read 33 of them inside every commit.
It also copied the private blocks after a schedule-free optimizer had entered its evaluation mode, and restored them after it had left it. That moved a weight
by up to 0.005 in five rounds. Tests that count steps passed; comparing the weights with those of a run without requests found it.

## Under running trainers

The callbacks had tests only for a request that precedes the job. `alternatives/trainer_steering.py` steers four Lightning and four Hugging Face jobs from the command line while they train.
One site maximizes its loss and reports ages in months. In two runs, one for each kind of trainer at that site, nothing needed a fix:

| Command | Result in both runs |
|---|---|
| `statistics` | Names that site's mean as outlying |
| `audit agreement` | An alert for that site alone, seen after round 4 |
| `site quarantine`, then `--undo` | Its job trains on, is in none of three rounds, and then counts again |
| `version evaluate`, and `export_site_model` | At all 8 sites, both reproduce the loss that `on_version` had reported, exactly, with a private block |
| `version exclude-report`, `study finish` | The report is marked, and every job exits with 0 |

`test_trainer_steering.py` has the single-site part. Its first version never merged, because it lacked `steps_per_round`. Several ranks were not tried.
