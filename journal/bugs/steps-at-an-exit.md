# Exits dropped finished steps, and trainers changed a finished study's private blocks

**Found by** independent tests of the PyTorch adapter, by a model.

| Symptom | Cause | Fix | Test in `tests/torch_adapter/` |
|---|---|---|---|
| Under FSDP2, a signal lost every step if one rank was in `submit` and another still validated. | The first rank was blocked in the gather, where it handles no signal. | Ranks first count their arrivals in the group's store, and leave if another has left. | `test_sharded_exits.py` |
| Under FSDP2, an exception on one rank lost 19 of 20 private steps. | The other rank was blocked in its next step, so no gather was possible. | Each rank keeps host copies of its private shards for two boundaries. The barrier's threads gather them, and the owner's saves them. | `test_sharded_exits.py` |
| With master weights, an older file replaced a newer checkpoint's private blocks. | `join_federation` took their fingerprint before the masters reached the module. | `finish_step` takes one too. | `test_replaced_training.py` |
| Under Lightning's own launcher, one rank's exception lost the held update and the private steps. | The launcher sends SIGKILL within 5 s. | The callback makes it send SIGTERM, and SIGKILL 30 s later, as `torchrun` does. | `test_trainer_exits.py` |
| Pruning beside a pending update dropped the steps since its snapshot. | The mismatch counted like any exception. | It is raised at a boundary, so the exit saves the progress under the last binding. | `test_pruning.py` |
| Each start of a trainer at a finished study added a private step. | Trainers stop after a step. | Optimizers skip every parameter once the study is finished, and Lightning stops before its first batch. | `test_study_end.py` |
| With `ddp_spawn`, `callback.is_finished` stayed false. | Only the spawned copy saw the end. | That copy writes the callback's ID to the site directory. | `test_study_end.py` |

**What was rejected.** Refusing Lightning's launcher would break its most common use. A wait in the store cannot see a dead rank, so each rank's barrier thread
counts a heartbeat there; without one for 10 s, the wait ends and the gather raises. An asynchronous barrier instead would stay pending at the exit.

A rank that is blocked in a step cannot read its shards under NCCL, whose stream waits for the collective, so it copies them beforehand.

**Still open.** If one FSDP2 rank leaves just before a collective that another has started, the shared steps since the last snapshot are dropped, with a
warning. Copying the shared shards in each step would cost too much, so the ranks [agree on Ctrl-C at a boundary](signals-between-collectives.md), as they do on SIGTERM.
With over 16 MiB of private shards on a rank, such an exit keeps only the last periodic save, at most 10 s or 100 save durations old.

**Cost.** Under FSDP2, one host copy of the private shards in each step, two waits in each round, which poll every 2 to 50 ms, and one write to the store each second. The change of Lightning's launcher uses a private class, which the test imports.
