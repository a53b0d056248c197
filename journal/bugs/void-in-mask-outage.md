# An outage of the mask service used up a void's extension

**Found by** an independent test of masked rounds, by a model. Three updates were accepted and persisted, and a registration changed the scale. The workers and the mask nodes
then restarted, the mask nodes 20 s later. All three updates were lost. Release 0.3.0 does the same.

**Cause.** Before the seal, the mask service checks the envelope of each resend or replay. The extension expired meanwhile, and the round committed as soon as the service
returned, during the replays' backoff. The next round has the new scale, and refuses the old one. [The wait of a sealed round](slow-sealed-member.md) does not apply.

**Fix.** When the leader's first request after an outage succeeds, an unsealed round grants its missing voided sites a whole extension. Any request counts, because the driver
sends none during an outage that ends just before the extension does. Only three outages restart the extension, so the round ends. They are counted apart from the three voids.

**Cost.** With a voided site that stays offline, each of those outages delays the commit by one extension.

**Still open.** A voided update with the old scale that misses its round for another reason is refused. No server can mask it again, and a later round that kept the old scale for
an offline site would block every new update.

**Test.** `tests/deterministic/test_accepted_updates.py`: `test_mask_outage_does_not_consume_the_extension_of_a_void` and the two tests after it.
