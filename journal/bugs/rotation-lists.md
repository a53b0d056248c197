# `authority retire` and `node announce` listed the wrong nodes and sites

Found by an independent test of membership, by a model.

**Symptom.** `retire` locked out a partitioned worker, and refused for good if the operator had no route to the mask nodes. A newly invited site stayed on the list of `node announce`.

**Cause.** Lost workers were ignored, the operator connected to each mask node itself, and an invitation did not record its token's addresses.

**Fix.** A lost worker blocks the retirement until it returns or is revoked. A replica reports the mask nodes' certificates. An invitation stores its addresses' digest.

**A gap in the first fix,** found by an independent test of rotation, by a model. After a restore the leader knows no lost worker, so `retire` locked out one that
had not started again. It now also waits for each absent worker with an earlier certificate in `federation/nodes/`, unless the operator's directory records its revocation.

**Tests.** `tests/operations/test_rotation.py`, `test_operator_input.py`.
