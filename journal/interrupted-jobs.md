# Interrupting jobs at random times

The [boundary rules](step-boundaries.md) had a test for each case, but no run combined them. A model that wrote none of the adapter wrote
`python -m benchmarks.interrupted_jobs DIRECTORY JOB_COUNT SEED` from the manual. Twelve sites each run `JOB_COUNT` jobs in turn, on one replica and one worker.
Each job is a fork of a process that has imported the libraries, and ends through the interpreter's ordinary exit. 240 jobs take about 5 minutes.

| Drawn for each job | Values |
|---|---|
| Loop | Both loops on one rank, with DDP or with FSDP2; Lightning and Hugging Face on one rank or with DDP |
| Ending | SIGTERM or SIGINT to all ranks, sometimes twice; `sys.exit` or an exception on one or both ranks |
| Time | In a forward pass, inside an optimizer step, around a boundary or `submit`, or in a validation, which may last 12 s |
| Validation | None, or a swap of parameters and perhaps buffers: after `copy_progress`, with a `finally` clause, or unprotected |

The model has a common block, one that is often held, one that is held until the last round, and a private one. Each has two parameters and a buffer.
Every step changes its own elements, in both shards. The oracle imports nothing from blockfed:

- A step counts at most once, in all its elements, with its share times a power of 1/2, and only if it reached a boundary. A buffer shows only such steps.
- Submitted steps, and finished ones after an orderly exit, count. A step that counted in the common block also counts in the long-held one.
- Each job starts with the previous private file, and adds a prefix of its whole steps. That prefix covers every save that the supervisor saw.

It does not check which power of 1/2 applies; [`loop_faults`](loop-fault-run.md) does. It covers neither trainers with FSDP2, nor signals before the first step, nor GPUs.

## Results

| Commit | Seed | Interrupted jobs | Ended in a swap | Wrong committed values | Lost steps | Wrong private files |
|---|---|---|---|---|---|---|
| 4c00131, before long validations and repeated signals were added | 1 | 264 | 12 | 0 | 0 | **14** |
| a1c71bd | 2 | 240 | 54 | 0 | 0 | **3** |
| 80e72dd | 3, 4 and 5, concurrently | 216 | 42 | 0 | **8**, of one job | 0 |
| 592e8b3 | 4201 | 216 | 41 | 0 | 0 | 0 |

The wrong private files had two causes, which need `join_federation` and an exception or `sys.exit`. Each was repeated in a script of three steps, which passes without the trigger and with `join_continuously`.

| The job ended | `private.safetensors` had | State |
|---|---|---|
| Inside an optimizer step or an unprotected swap | The partial step or the swapped values, without a warning or a conflict file | Fixed in 83679a6 |
| After a forward pass | That pass's statistics: a corrupt batch left a variance of 4e10 instead of 0.9 | Fixed in 1a59eca |

**[Fixed](bugs/steps-at-an-exit.md): Ctrl-C during `submit` with FSDP2 dropped that round's 8 finished steps**, with a warning. The private block kept them. Rank 1 raised `KeyboardInterrupt`
between the two broadcasts of `run_on_owner`, and rank 0 then failed in the second. This occurred once, and has not been repeated in a minimal script.

## Seeded faults

| `--fault` | Effect | Jobs | Violations |
|---|---|---|---|
| `boundary` | Any checksums are equal | 48 | 14,975 parameter changes, 17 private files |
| `restore` | An exit restores nothing | 84 | 28,881 parameter changes, 4 buffers, 21 private files |
| `private` | Only periodic saves remain | 48 | 42 jobs that lost private steps |

## Mistakes in the harness

| Symptom | Cause |
|---|---|
| Lost private steps with FSDP2 | One rank had left alone, so the shards could not be gathered. That is documented; the last save is still required. |
| FSDP2 could not resize a storage | The harness called `numpy()` on an unsharded parameter. |
| "Exception ignored" at the exit | A second Ctrl-C interrupted a finalizer or the wait for persistence. Nothing was lost. |
| The first run showed 10 wrong files, not 14 | The oracle accepted every started step of `join_federation`. Only a round's first one ends in an implicit boundary. |
| With seed 4, a site's last job is reported as hung (not corrected) | It resent its predecessor's update from the outbox into the paused last round, and waited for that outcome. The update then counted. |
