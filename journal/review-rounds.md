# Suspected faults of the rounds

A model examined each suspicion from earlier tests and reviews. Runs were on a shared machine with a load average of 45-80 on 32 cores.

## Reproduced and fixed

| Suspicion | Cause | Test |
|---|---|---|
| The round after an extension is short | An overdue round's schedule was kept. | `test_round_after_an_extension_has_its_full_duration_although_the_last_was_overdue` |
| Without modalities, a block passes the example threshold with its own count | Only `trained_counts` gave the whole model a count. The weight of the table's block now stands in. | `test_weight_of_a_table_without_modalities_stands_in_for_its_examples` |
| A frozen encoder's metric has the largest count's weight | The update omits that block, and its modality's count was ignored. | `test_metric_of_a_frozen_encoder_has_the_weight_of_its_modality` |
| A slow machine is suspended one process at a time | Only the slowest suspect was. Now its machine is, if all of its processes are suspects. | `test_machine_is_suspended_whole_if_all_of_its_processes_are_slow` |
| A deposed leader refuses an enrollment | It did not confirm its leadership. | `test_leader_without_a_majority_does_not_refuse_an_enrollment` |
| The example threshold uses a site's current modalities | See [the removed modality](bugs/removed-modality.md). | |
| A fetch waits for each process of a silent machine | See [the silent machine](bugs/silent-machine.md). | |
| A raising `on_progress` in a resend locks a site out | It stopped the resend, until the site's next update from a later base resumed it. | `test_failing_progress_callback_does_not_stop_the_resend_of_an_accepted_update` |
| A site that cannot reach one worker cannot persist | See [the unreachable worker](bugs/unreachable-worker.md). | |

## Reproduced and open

| Suspicion | Result |
|---|---|
| A shard does not fit in a worker's memory | A watchdog killed and restarted each worker at 40 MiB above its idle size, with a model of 192 MiB. With one such worker of three, the round committed after 4 s. With all three, 41 kills in 46 s accepted nothing; the update counted, with the right values, once the watchdog ended. No placement fits then, and a refusal by the estimate in `docs/sizing.md` would also stop clusters that just fit. `status` now has an alert that names memory as a likely cause: `test_crash_loop_of_every_worker_raises_an_alert_until_it_ends`. `test_workers_that_all_crash_in_each_upload_stop_getting_uploads` shows the loop. |
| A healthy machine with slow backups is suspended whole | Shown on the worker pool alone, with mock latencies. Both machines' folds are slow, so the time of reconciles decides, and it may be noise. Preferring the suspects of the previous suspension was not built: it would blame a healthy machine whose next backup is slow. The placement does not tell them apart either, because two machines back each other up. |

## Not reproduced, or no fault

| Suspicion | Result |
|---|---|
| Calls time out just above 1,000 sites | `simulate tuvara --sites 1100 --scale 0.0005 --workers 2 --site-processes 2` on 4 shared cores counted every site in two rounds of 37 and 31 s. Single timeouts were not counted. A call's timeout exceeds its poll by 3 s up to 1,000 sites and by more above, so that size is no special case. |
| A busy leader is deposed | That run had one term. The [runs at the limits](capacity.md) that lost terms were not repeated, and nothing was changed. A renewal from another thread would not survive a garbage collection, and would keep a stalled leader. |
| Sites that cannot reach a kept worker are never counted | Already [fixed](bugs/unreachable-worker.md). The thresholds for slow workers and slow leaders are unchanged, and cost only time. |
| A NaN or an outlier in a frozen block refuses the whole update | By reading: intended. No non-finite update is counted. |
| A lower `max_norm_ratio` judges accepted updates again | By reading: only those that the guard has still to review. |
| Appended chunks are placed with a site count of 0 | By reading: each worker gets its quota of every block, so only the remainder is affected. |
| A new leader drops the grant of a site's first update | By reading: the lower base replaces the pending upload, at the cost of a resend. |
| `site check` reads a deposed leader's requirements | By reading: it only prints estimates from them. |
| An unexpected exception in a replay ends the process | By reading: true, as for every task of a term. No trigger is known. |
| The review after many new samples refuses honest updates after a drop of the learning rate | On the guard alone, with 8 sites, of which 2 kept the old rate, and 4 new ones: nothing was refused after a drop of 10, 50 or 90 times. After one of 200 times, those 2 were, as they are if they arrive last. That is `max_norm_ratio`. |
| Resignations repeat if different replicas reach different persisted updates | By reading only: possible with two partial partitions at once, at most three times for each replica and round, until those updates are counted or stale. |
| Old samples of counts and steps; refused chunks in the ingest rate; a replay's backoff; grants with a lost block; the cost of the example threshold; `round close` beside an extension; the precedence of refusals | Already fixed. |
