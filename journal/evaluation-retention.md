# Evaluations and what retention keeps

## Problem

Release 0.1.0 lost results in five ways, each reproduced on a local cluster:

| Input | Result |
|---|---|
| A second report on a version, with another metric | It returned normally, and the metric appeared nowhere |
| Metrics of tasks with 800 and 40 examples | One count for both |
| 13 rounds | Version 0 was deleted, and later the best evaluated version |
| A backup that took 14 rounds | It failed: retention had deleted its chunks |
| A backup and a restore | The reports of the open round were gone |

The options below were compared by reasoning, and only the chosen ones were built. Sizes are computed
for 400 sites and a model of 2.4 GB.

## Reports

The unit that counts once is now (site, version, metric). The ledger's format is unchanged: a request
with several example counts becomes one report for each count.

| To recognize a repeat | Cost | |
|---|---|---|
| Each site's last version, as before | None, but it drops second and late reports | |
| Every site's metric names in each ledger | 400 sites by 33 versions in every ledger, forever | |
| Read the ledgers after the evaluated version, on demand | None for a report on the latest version; at most 31 ledgers otherwise, cached | Chosen |

A repeat with another value is refused, and does not replace the first. Replacing looked friendlier,
but two tasks that both report `loss` would then lose one result silently, and a delayed retry could
undo a correction.

The limit of 4 reports per round would have blocked a site with five tasks for a whole round. It is
now 256 values, the same volume.

Training metrics had the same fault: all had the weight of the update's largest count. A metric
whose name contains a modality now has that modality's count. A separate argument would be more
general, but no existing program would pass it, and it would change the signed declaration.

## The best versions

| Question | Rejected | Chosen |
|---|---|---|
| Direction | A setting, which leaves the default wrong. Both extremes always, which doubles the disk. | The name's last word if it is a known metric, and otherwise both extremes |
| Late reports | Choose at the next commit: a later report can change the order after the other version is gone | Keep every version that still accepts reports, 33 instead of 13 (48 GB), only while sites evaluate |
| A provisional mean | One winner per metric: an early report could evict the final best | Final and provisional winners are both kept |
| A mean of one site | Trust it, or ignore it | Keep it, and also the best among the versions with half of the largest site count |
| The winners' means | In the etcd state, which every replica reads four times a second: up to 0.6 MB | Only numbers there; the leader reads each winner's final ledger once |

## Downloads

| Option | Fault |
|---|---|
| Restart from a newer version | A link that is too slow once is too slow every time |
| Pin the version | A crashed backup leaves the pin forever, and each backup enters the audit log |
| Replicas keep what is being read | It does not cover a stalled reader, or another replica after a failure |
| A lease in the etcd state (chosen) | Two writes per download; a crashed holder keeps its versions for an hour |

A wrong first step: the backup's new retry loop also retried `forbidden`, and so never ended for a
certificate without access. Permanent errors now end it.

## A round after an outage

The schedule is fixed, so an outage that ended just before a deadline left a round of seconds, which
held every block. Restarting the schedule would move every later deadline. A round now skips a
deadline that is less than half of a duration away, and so lasts 0.5 to 1.5 durations.

## Inflated example counts

One report with a count of 1e12 decided a mean, and so the best version. The limit is that of updates.

| Option | Verdict |
|---|---|
| Only refuse on arrival | The first reports have nothing to be compared with |
| Clip the count to the limit | The limit is 90% of the examples, which still decides the mean |
| Keep every site's value in each summary | Each value would be repeated in 33 ledgers |
| Refuse what no later report could justify, and recompute a version's means from all its reports | Chosen. The order decides nothing; a new leader may read up to 33 ledgers |

## Deletions that nobody requested

| Cause | Rejected | Chosen |
|---|---|---|
| Lowering S shortened the default retention | The peak of every `config set`: a mistyped S of 1,000 would stay | The peak S of any commit, until `recent_versions` is changed |
| A repeated backup deleted the previous one's tensors | Keeping all: an hourly backup of 2.4 GB adds 58 GB a day | The 30 previous backups, and a lock against overlapping runs |
