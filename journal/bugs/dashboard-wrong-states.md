# The dashboard and `status` showed wrong states

Found by an independent test of the dashboard in a browser, by a model. Each row has a test in `tests/dashboard/test_states.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A rollback, an extension, a restore or `accept-loss` cleared a hold and its alert. | Such a version's ledger has no block health. | It stores `earlier_holds`, from feature level 3. Copying the health into `blocks` would list a rollback as a round that held blocks. |
| Sites that sent only buffers counted toward K, and none was missing. | The count ignored `buffer_only_blocks`. | The parameters' contributors are shown, if there are any, and the others have omitted the block. |
| After an extension or an unfreeze, every site had "omitted" the block. | The newest update was compared with today's blocks. | Only a block that its base offered counts. |
| A new leader showed the earlier of two refusals. | etcd lists them by update ID. | Each stores its index in the round, from feature level 3. |
| A site that only ever fetched needed no attention. | The check started from the last contribution. | Without one, it starts from the first request. |
| A paused etcd member raised no alert. | `status` listed a replica's alerts, but not the faults that `health` lists. | It lists both, except for catching up, which follows each commit. |
| After going back, the search text had no effect. | The browser restores the field after the script has read it. | The field is not restored. |
| A new leader lost the round before a rollback. | It read only the latest ledger, and the checkpoint lags. | It reads back to the last round, and contributions can be added in any order. |
