# Private training was displaced by an evaluator, or silently on entry

**Found by** an independent test of the training loops, by a model.

An evaluator in training mode changed private batch-norm statistics and saved them, and the trainer's next merge replaced
100 private steps with that file. `PrivateStore` treated every change alike. Now a change of buffers alone never wins over
trained parameters, and without a submission it is saved only if the private blocks have nothing to train.

A private head that was trained between two jobs was replaced by the older file without a message. Values cannot show
whether a checkpoint is newer or older, so the file still wins. But if the module's values correlate with it, and are not the
first job's initial ones, they are written to a conflict file, with a warning. Preserving every differing module would
warn in each job with a random initialization.

**Tests.** `test_statistics_of_an_evaluator_displace_no_unsubmitted_training` and the next one in
`tests/torch_adapter/test_shared_site_directory.py`.
