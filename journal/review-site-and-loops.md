# Suspected faults of the client and the loops

A model examined each. "Read" means that the code was read and nothing was run.

| Suspicion | Verdict |
|---|---|
| A new pyOpenSSL crashes the process | Reproduced with a changed attribute, and [fixed](bugs/private-pointer-type.md) |
| Tunnels of 2 s stop an upload | Reproduced and [fixed](bugs/short-tunnels.md) |
| A job's first update from a cached version is late | [Fixed](bugs/first-update-late.md), except for a site's first job |
| `float8_e4m3fn` is refused | Reproduced and [fixed](bugs/malformed-tensors.md) |
| A damaged `masked-updates.json` stops every masked update | Reproduced and fixed: it is replaced, with a warning (`test_damaged_masked_update_ids_are_replaced`) |
| `LBFGS` gives other results with held blocks than 0.3.0 | [The new ones are right](bugs/held-progress-restore.md) |
| Processes that share a directory exit silently | Not reproduced: `fault_shared_directory.py`, in its own session, had no exit in 93 pauses, 56 kills and 629 committed updates. An earlier test saw the kernel's SIGHUP to an orphaned process group with a stopped member, which would explain it. |
| A limit of one connection starves a site | Not reproduced. With a worker that ran a tenth of the time, four updates of 8 MiB took 1.4 to 2.5 s, against 1.4 to 1.5 s with 16 connections. That can make a base stale in rounds of 1 s, which were not run. |
| The rare block misses its target AUC | Reproduced, and [explained by the documented rules](overtraining.md#why-the-cluster-learns-less). No training is lost outside them. |
| Lightning's `ModelPruning` ends a continuous job | Read: it renames parameters, so the module no longer matches, and the error says so. Unchanged, and now documented. |
| `blockfed fetch --timeout` persists without a limit | First ruled out, wrongly, and then [fixed](bugs/command-timeout.md) |
| `close(timeout=)` waits for a thread on a stalled disk | Read: it does, because that thread still uses the client's buffers and descriptors. |
| A fetch's timeout names a pending update as its cause | Read: it can. Only the message is affected, and it is unchanged. |
| A record without chunks stays in the outbox | Read: it stays, and is ignored. |
| A retry joins an update whose sync is failing | Read: the caller gets that error, and no outcome. |
| An abandoned thread stores several equal chunks; a forked child deletes a draft; `SafetensorError` escapes; an evaluator's lock loses progress | Read: each is already fixed. |
| A generator that outlives `break` saves later values | Read: after `submit`, only the private blocks are read from the module. Without it, the values go to `unsubmitted.safetensors`, and are not sent. |
| A retry across the upgrade of a file that was cast to both 16-bit dtypes | Reproduced: it is refused as `duplicate_update`, and counts once. The old ID needs the old, wrong rounding, so the changelog names it. |
| SIGTERM between the restore of the best epoch and `submit` saves the rejected one | Reproduced, and [fixed](bugs/sigterm-in-validation.md) by removing the search for swapped weights |
| The key of an exit survives a restart by `torchrun` | Reproduced and [fixed](bugs/late-rank.md) |
| An early exit ignores the other ranks' inputs | Reproduced, and [fixed](bugs/data-on-another-rank.md) only for SIGTERM in `finish_step` |
| SIGTERM during `close()` of the loop skips a `finally` clause | Reproduced for a save of under 1 s, and [fixed](bugs/sigterm-during-break.md) |
| A job with its own SIGTERM handler ignores a signal that arrives just before it reads its standard input | Reproduced three times, with the main thread still in that read. A Python program without blockfed, with one busy thread, hung likewise in 3 of 20 runs. Unchanged. |

## Stalled disks

`python -m benchmarks.stalled_disks` runs a reader, two uploaders and two continuous sites whose reads, writes and syncs stall, while workers are killed.
In 600 s, with 241 stalls and 63 kills, all 583 checks of a version or a module passed, all 192 uploads counted, and 20 continuous jobs ended without an error.
A run with four readers alone had 1,283 intact fetches and no error, with 607 stalls and 254 kills.

Both were repeated after the fix of [alternating workers](bugs/alternating-workers.md), on a machine with a load of 65 to 100. The four readers had 1,046 intact fetches and no error in 1,560 s, with 515 stalls and 217 kills.
The benchmark, with seed 302, had 237 stalls and 64 kills in 600 s: all 580 checks passed, all 192 uploads counted, and 20 continuous jobs ended without an error.
