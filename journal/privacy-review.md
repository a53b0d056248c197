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
| **`max_weight_factor` in the policy** | Chosen: 0.76 instead of 1.0000 with 14 sites and a factor of 2. |

The key is off by default. A factor that admits ordinary multipliers, such as 10, lets weights differ a hundredfold, and crafted versions defeat any bound.
So the documents no longer claim protection from an operator that manipulates rounds.

## Suspicions that were wrong

- A mask sum for more values than a chunk has: it still adds every member's mask.
- Hints that change a sealed sum, and sections that share a chunk: the first are ignored, and the second held.
- An update ID or checksum that confirms a guess: the ID is keyed, and checksums cover masked bytes.
- False charges that lower epsilon through the accountant's numerics: seven extreme mechanisms lowered 8.4494 by less than 1e-6. Others raised an
  error or did not finish, which stops the site.
