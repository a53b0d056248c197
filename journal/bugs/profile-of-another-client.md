# A client that did not fetch kept its first profile

**Found by** independent tests of the client and of histories, by models.

**Symptom.** An unfrozen block was silently omitted from each update. A new encoding gave `schema_mismatch`, and an
extension `KeyError`.

**Cause.** Only a client's own fetch refreshed its profile.

**Fix.** If the base is newer than the client's last fetch, the update uses `profile.json`. Only a fetch of the highest
seen version, or a reply to `get_profile`, writes the settings in that file.

**Test.** `tests/control/test_update_delivery.py`: `test_update_has_the_settings_of_another_clients_fetch`, and
`tests/client/test_pinned_profile.py`.

**Notes.** Asking the leader would make `start_update` wait in an outage.
