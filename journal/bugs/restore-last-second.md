# A restore silently lacked the survivor's last command

**Found by** a review of the restore's fixes, by a model.

**Symptom.** A name that was set within a second before the replica stopped was missing after `restore --survivor`, without a warning.

**Cause.** A replica polls etcd for its copy, so an intact copy can be outdated. The restore warned only of a damaged one.

**Fix.** Each restore names the last restored entry of the audit log, and says that later commands must be repeated. No survivor can prove that it is complete:

| Option, rejected on paper | Reason |
|---|---|
| Confirm a command only after its copy | Any replica may be the survivor, so commands would wait for all of them, and fail with one down. |
| Read the survivor's Raft log | A follower may be outside the majority that confirmed the entry, and an external etcd has no log there. |

An independent test of the operator's tools, by a model, noted that a rollback whose version the survivor lacked was not named as lost either. The replay
ignored every rollback, and now only one in a restored ledger.

**Cost.** One more line of output. The command itself is still lost.

**Test.** `test_restore_names_the_end_of_an_intact_but_outdated_copy` in `tests/control/test_restore.py`.
