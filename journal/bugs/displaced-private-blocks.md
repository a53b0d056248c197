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

**Steps between two loops.** In one process, their descent from the file is observable. After a loop's last save, each optimizer step on
the private parameters is fingerprinted before and after. A step counts if it starts from the previous result, so a restored
checkpoint ends the chain, and so does another process's save. Under differential privacy nothing is recorded, because those steps may lack noise.

**Regression.** A later independent test, by a model, used one module at two sites in turn, and the first site kept the second one's
training. A loop now discards the chains of other directories that have its parameters.

Across processes it is undecidable. Let the file hold F and the module M. One site trained F into M in another program. Another
warms up a new head to M before every job, and F has all of its federated training. The directory and the module can have the same
bytes at both, and need opposite answers. The file still wins, and M is preserved.

The same holds in one process for any write that is no optimizer step. One program computes M from F by handwritten steps or a constraint; another restores an older
checkpoint that equals M, as the manual advises before a loop. Both can write the same values with the same `copy_`. An error for both would stop the second, ordinary program at every start.

**Edits that do not correlate.** A model that reviewed this rule found that such an edit, as of a one-element temperature or a head fitted in closed form, was replaced without a conflict file or a warning.
Parameters that are the very objects of the process's last loop are no new module's initialization, so they are now preserved whatever their values, at the cost of one file.
`test_edit_between_two_jobs_goes_to_a_conflict_file` shows it. In another module, such values still equal a random initialization, and are replaced silently. Buffers [follow the same rule](private-buffers-between-jobs.md).

**World size.** Under FSDP2, a fingerprint covers the first shard, so it never matched with another number of ranks.
`private.steps` now has the shards' row counts, and the comparison uses those rows of the gathered tensors.

**Tests.** `test_steps_between_two_jobs_are_kept_if_they_continue_the_file` and the next one.
