# The end of a job

Hospitals train in batch jobs, which end at a time limit and resume from a checkpoint. Runs of 0.2.0 under Lightning and
Hugging Face showed that SIGTERM submitted nothing, that the steps after a pending update were lost, that a second `fit`
restarted from the version, and that an older `private.safetensors` replaced a checkpoint's head. The options below were
reasoned about; only the chosen ones were built.

## Steps after a pending update

A site counts once for each base version, so these steps cannot be submitted before the next version exists.

| Option | Verdict |
|---|---|
| Always wait for the version | Holds a GPU allocation for up to a round, and a scheduler allows 10 to 30 s |
| Let a later update replace the accepted one | The workers have already added the first to their sums |
| Continue from the trainer's checkpoint | Nothing shows which part of it has counted |
| **Save the module and the snapshot, and merge in the next job** | Needs no network, and gives the result of an uninterrupted job |

The last job of a series has no successor, so the exit also waits if the round is about to close. By default that is
whenever an update is pending, since the snapshot is taken shortly before the deadline.

Saving both copies of a 1 GiB model took 2.3, 2.9 and 3.3 s on a busy shared machine. It overlaps the upload.

The file is locked by the job that reads it, and deleted just before its content enters an update. Deleting it on entry
was simpler, but a job that failed in its first step would have lost it. Another client may consume the update's outcome
in between; an unchanged block revision then shows that the block did not count. A refusal is not known in that case,
so a refused update is offered once more.

## SIGTERM

Raising in the signal handler could interrupt a merge or an optimizer step. Waiting for `finish_step` could outlast the
scheduler during a long validation. So the exit waits 1 s for a step to end, and then interrupts anything but blockfed's
own calls. A scheduler signals the DataLoader workers too, and PyTorch's SIGCHLD handler raises at an arbitrary line; it
is suspended, and any exception after SIGTERM counts as an orderly end. Other exceptions submit and save nothing
shared, because the training may be what failed.

## Which private block is newer

| Option | Verdict |
|---|---|
| The module wins whenever a trainer resumes | An older checkpoint replaces a newer file, and a plain loop cannot say that it resumed |
| Save the file with each checkpoint | Needs a hook that plain loops lack |
| Compare the files' times | blockfed does not know the checkpoint's path |
| **Log a checksum after each step, and look the module's up on entry** | Decides by value under every trainer |

A step's checksum took a median of 0.05 ms for 10,000 private parameters and 5.5 ms for 10 million, on one CPU thread
of that machine. On a GPU it also synchronizes once a step, which was not measured.
