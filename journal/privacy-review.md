# Reading the privacy features against the threat model

A model that wrote none of the code read secure aggregation, the site policy and DP-SGD. That is no external audit.
[threat-model.md](../docs/threat-model.md) has the result.

## A deleted policy

A missing `policy.toml` meant the default, so deleting it dropped a budget and a pinned key without a message.

| Option | Outcome |
|---|---|
| A missing file is always an error | Directories of release 0.1.0 have none. |
| Infer it from `budget.json` or the signing key | Misses `allowed_blocks` and the other limits. |
| **A marker file, created when a policy with limits is read** | Chosen. A policy that only allows tables leaves none, since the default is stricter. |

## Weights that the servers choose

Sites apply their own weights so that the servers cannot. But the servers announce every factor except the count, and the mask service counts a
term of weight 1e-9 towards K. The documents said that K - 1 sites must collude with the operator; one is enough. The 80% rule also weakens as a sum grows,
because many small terms average out: `benchmarks/masked_weights.py` gives a correlation of 0.98 with 3 sites, and 0.9999 with 400.

| Option | Outcome |
|---|---|
| Count only weights above 1% of the largest | Not built: a term of 1% conceals almost nothing, and a useful floor would hold honest rounds of uneven hospitals. |
| Compare the largest weight with the root sum of squares of the others | Not built: if three sites keep their 80%, it only lowers 0.9999 to 0.98. |
| `max_weight_factor` in the policy, off by default | The first design: 0.76 instead of 1.0000 with 14 sites and a factor of 2. The default stayed unsafe, and that factor refused a staleness of 4. |
| The same with a default of 4, which a staleness of 12 needs | Not built: weights differ sixteenfold, which computes to 0.98. |
| **A default of 1, with a separate allowance for staleness, which only lowers a weight** | Chosen: 0.18, 0.72 and 0.96 with 400, 14 and 3 sites. |

The discount for staleness ends at the lower bound. A refusal there would have ended a training loop that now handles `stale_base_version`.
The servers relay the weight limit unsigned, so a site that exceeds its limit has it in its policy; local registration writes it.
A factor of 10 gives 0.999 even with 400 sites, and crafted versions defeat any bound.
So the documents no longer claim protection from an operator that manipulates rounds.

## False charges

The site stored whatever the cluster's copy of its ledger returned, so one reply could exhaust the budget permanently.

| Option | Outcome |
|---|---|
| Sign with the TLS key | A new invitation replaces it, and the charges must outlast that. |
| A secret inside `budget.json` | It is lost exactly when the copy is needed. |
| One tag for the whole ledger | The servers could not merge two copies of a directory. |
| **An HMAC of each job's ID, mechanism and step count, under `budget.key`** | Chosen. The key is written before the ledger, so a backup that has one has both. |

Ignoring a charge with an invalid tag looked right, but a site that lost its whole directory would then spend its budget twice.
So it is an error that stores nothing, which gives the servers no more than refusing the request does.

## Digests in the envelope

Equal chunk ranges did not imply equal schemas, so an operator could align one site's trained tensor with the others' unused ones. The envelope now has
the schema's digest, and the service holds a section whose members differ. A digest of the base version was not added: the service could compare it only between
equal version numbers, and an operator can give a crafted version another number.

## Suspicions that were wrong

- A mask sum for more values than a chunk has: it still adds every member's mask.
- Hints that change a sealed sum, and sections that share a chunk: the first are ignored, and the second held.
- An update ID or checksum that confirms a guess: the ID is keyed, and checksums cover masked bytes.
- False charges that lower epsilon through the accountant's numerics: seven extreme mechanisms lowered 8.4494 by less than 1e-6. Others raised an
  error or did not finish, which stopped the site.
