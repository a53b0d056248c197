# A site masks an update for one scale only

In 0.3.1 a registration could change the scale, so a site stored a [second masking](bugs/fallback-masking.md), masked again after a refusal, and
[renewed refused IDs](bugs/returned-scale.md). With a [constant scale](constant-scale.md), that code is deleted. A second masking that 0.3.1 stored must still count.

| Option for such an entry | Verdict |
|---|---|
| Replace the first masking when the client opens | The first may be accepted or sealed already. |
| Move it into the outbox, and send both | At most one counts, but the caller sees the other's refusal. |
| **Send it once the first is refused, as before** | The promotion stays, and so does the query for a fallback that another process has sent. |

The deleted repeat in `submit_update` had also covered a [retry during a promotion](bugs/retry-during-promotion.md). A masked submission now waits until each resumed update
with a fallback is accepted or has ended, and so it gets the final ID.

On servers of 0.3.1, a new site ignores `round_capacity`. After a registration that changes the scale there, its update waits for the next round, or is refused if it was already masked.
The upgrade steps therefore ask for a constant roster.

`tests/compatibility/test_fallback_outbox.py` runs the real 0.3.1 as the servers and as five sites, beside three new sites, and then upgrades them.
