# An update with a paused round's scale was lost

An independent test of secure aggregation, by a model, let `submit_update` time out after it had taken a [paused round's old scale](../review-masking.md#a-registration-in-a-paused-round).
The round closed, and the next client's resend was refused as `invalid_envelope`. No release had this fault.

**Cause.** Only the running call could mask the update again.

**Fix.** The call first stores a second masking, with another seed and the current scale, in `fallback-outbox/`. A client that gets the refusal moves it into the outbox under a derived ID,
and sends it. It leaves the site only after the first masking's final refusal, so one of them counts. Only this case pays for a second encoding.

The new test then timed out: beside accepted updates with the new scale, the old one waited for the round's end instead of being refused. The leader now refuses it at once.

A masked fault run then timed out in a round that a duration of one hour kept open, without a pause. With the fallback, the old scale is safe there too,
so the leader offers it in any round with over 60 s left. That bound was chosen, not tuned.

| Not built | Why not |
|---|---|
| Wait for the next round, as in 0.3.0 | `submit_update` blocks for as long as the pause lasts. |
| Send both maskings | One is always refused, and the caller would see two submissions. |
| Let the next round keep the old scale | Every other site's update would wait. |

**Test.** `tests/cluster/test_secure_aggregation.py`: `test_update_with_the_scale_of_a_paused_round_counts_once_after_its_process_ends`.
