# Moving a replica stopped a cluster with an external etcd

Found by an independent test of membership, by a model.

**Symptom.** After the documented move, every replica started an etcd member of its own, and could overwrite the external cluster's client certificate.

**Cause.** The documents had the endpoints set on each machine, and `node reissue` writes `replica.json` from the operator's copy.

**Fix.** A replica's data directory stores the endpoints, and they apply if `replica.json` has none. The documents have the settings made in `federation/nodes/`.

**Limit.** Other settings that were made on a machine only, such as `etcd_binary`, are still lost with the copied file. The command now says so.

**Tests.** `tests/control/test_external_etcd.py`.
