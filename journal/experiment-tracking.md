# Following a study in TensorBoard and MLflow

## Problem

`monitoring tensorboard` wrote one snapshot of means, and refused its own directory on a second run. A mean also changes after it is first known:
by late reports, by an exclusion, and on the final version, whose reports no ledger has.

## Options

| When a mean is written | Result |
|---|---|
| Once, when it is final | 33 rounds late, and never for a finished study. Not built. |
| Each changed point alone | TensorBoard 2.22 takes an earlier step for a restart. After steps 1, 2, 3 and 1 again, it served only step 1. |
| **The series from the changed step on** | It served every step once, with the new value. |

`tensorboardX.FileWriter` keeps a thread and a file open for each run, which is one for each site. The exporter appends the records itself.

MLflow refuses most punctuation and `..` in a key, and sites choose the names, so keys are escaped. It cannot replace a point, so a corrected step has two.
It was tested with its file store, not with a tracking server.

Old versions come from the ledgers, and only retained or corrected ones from the leader, which would otherwise read 33 ledgers for each.
