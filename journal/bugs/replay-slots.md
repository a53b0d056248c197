# Updates of the next round kept a sealed member from being replayed

**Found by** a model's reading of `persistence/replay.py` in an independent test of the core, and reproduced in the deterministic simulation with one slot instead of 64.

**Symptom.** A sealed round was voided. Its blocks were held as `sealed_update_lost`, although the exited member had persisted its update.

**Cause.** While members are missing, no other upload may start. The replay of a persisted update that was no member waited for that with its slot, so 64 of them left none for the members.

**Fix.** An update is replayable only while the round admits its upload, by the same predicate that starts one. That also frees the slot of a site that is deferred for `allowed_regions`.
Limiting only the transfers was rejected on paper: thousands of replays would then poll the leader's state at once.

**Cost.** None measured. Such a replay lists its chunks again in the next round.

**Test.** `tests/deterministic/test_replay_slots.py`.
