# A site invented refusals

**Found by** independent tests of the client, of histories and of masking, by models.

**Symptom.** The repeat of a counted update raised `stale_base_version` once its base was deleted, or `duplicate_update`
after a registration at the mask service. A lost `highest-version.json` gave `unknown_base_version`. So did a deposed
leader's profile, and the site deleted an update that then counted.

**Cause.** The site drew a final conclusion from its own state. A masked update's ID also covers the masking parameters.

**Fix.** A missing base is a refusal only if the leader refuses each update that the egress log has from it.
Otherwise the error names that update's outcome. (The first attempt asked no leader, and lost true refusals.) A base above the highest seen version is checked against the cache or the cluster. If the profile cannot
describe an entry, the leader judges its declaration, and `get_profile` confirms the leadership. `masked-updates.json`
keeps each content's first ID until that is refused or withdrawn.

**Test.** `tests/control/test_update_delivery.py`: `test_retry_from_a_deleted_base_claims_no_refusal`,
`test_update_counts_after_the_loss_of_the_highest_version` and `test_outdated_profile_causes_no_refusal`.
`test_retry_keeps_its_outcome_after_the_parameters_change` in `tests/cluster/test_secure_aggregation.py`.

**Notes.** Asking the leader by base cannot identify the content, because the ID needs the base's values. An ID from the
content alone would make a stored `invalid_envelope` refusal permanent. A site that has moved its egress log away can
still get the local refusal.
