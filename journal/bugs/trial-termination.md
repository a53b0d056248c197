# `cluster run` left its jobs, or never ended

**Found by** two independent tests of local trials, by models.

**Symptom.** After SIGHUP the jobs kept running, and joined the next cluster. With fewer jobs than K it committed held
versions for ever. Beside nodes without a leader it started a second set.

**Cause.** Only SIGTERM was handled. Held rounds count toward no stopping rule. One probe of 1 s decided whether nodes
ran.

**Fix.** Each job's process group has a shell that kills the group when its pipe from the command closes, which also
covers SIGKILL and data loaders; a parent-death signal reaches only the direct child. The trial fails after 10 rounds in
which no block had its contributors. A listening replica port means that the nodes run.

**Cost.** One shell for each job.

**Test.** `tests/control/test_trial.py`.

**What failed.** A second independent test broke the first fix in three ways. It counted the rounds before a slow job's
first update, and stopped a healthy trial; a round now counts only after a new update of every job. The ranks of
`torchrun` have their own sessions and survived; the shell now also kills each process with the job's ID in its
environment. And a read-only job waited for ever after the others had succeeded; the trial now finishes the study for
it.

A third test found that this also finished a study whose training jobs had all crashed, so that the corrected script
trained nothing; the trial now stops instead. And a job's prompt on the terminal stopped the shell with its group.
A job that never sends an update looks like a slow one, so a trial below K beside it did not end. Only a time limit separates them: it now fails after 10 idle rounds and 30 minutes,
and names that job. The cost is that a job that starts more slowly needs a longer `rounds.duration_seconds`.
