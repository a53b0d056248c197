# Descriptors were closed under running transfers

**Found by** an independent test of the client, by a model.

**Symptom.** A program ended without `close()` during a transfer, and an `atexit` function opened files. An upload then
read such a file, called its chunk corrupt and deleted the update. A download turned a file of 180 bytes into 40 MB.

**Cause.** `weakref.finalize` also runs at the exit, while the daemon threads still use the descriptor's number.

**Fix.** `ChunkFile` is no longer closed at the exit. An entry is deleted as corrupt only after a second read, of the
file reopened by its path. A draft's finalizer does nothing in a forked child.

**Test.** `test_descriptors_stay_open_during_exit_hooks` in `tests/cluster/test_client_resources.py`, and
`tests/control/test_update_delivery.py`: `test_one_wrong_read_does_not_delete_an_update`.
