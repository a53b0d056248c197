# A bad sector in the outbox stopped the site

**Found by** an independent test of the client, by a model, before the release of 0.3.1. In 0.3.0, later updates are not affected.

**Symptom.** With `EIO` on an update's chunks, later updates waited and `close()` raised. With `EIO` on its record,
every `Client()` raised.

**Cause.** The [retry after local errors](resumed-update-dropped.md) had no limit, and the
[record's digest](outbox-record-digest.md) came with a reader that did not convert `OSError`.

**Fix.** `EIO` on a chunk counts as corruption: after a second failed read, of the reopened file, the update is deleted,
and its file is not reused. An unreadable record is skipped with its path in the log, and stays, as in 0.3.0.

**Test.** `tests/control/test_update_delivery.py`: the three tests with `unreadable` in their names, and
`test_one_read_error_does_not_delete_an_update`.
