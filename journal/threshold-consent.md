# A site's consent to a lower example threshold

## Problem

In a study of 12 sites with real radiology reports, four of eight blocks never trained at the default thresholds. One `config set` by the operator removed the
thresholds, and no hospital could see or forbid that, although they protect the hospitals' records.

## Design

The options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who enforces the minimum | The site omits the block, and the leader holds it below any contributor's declared minimum | The site alone: the operator could lower the threshold between the upload and the commit. The leader alone: one strict site would hold the block for the sites that consent. |
| The default | The product's thresholds, which the site computes from its pinned schema | The thresholds at the first fetch: the operator could lower them before an invitation, or create a study without any. |
| Other ways to remove a threshold | The defaults ignore `has_tokens = false`, and a modality once declared with tokens stays one. The leader counts a declared minimum over the schema's token tables. | Comparing only `min_examples`: `has_tokens = false` removes the threshold, and the count with it. |
| An existing site | A directory with a pinned schema and without `thresholds.json` inherits the thresholds that it first receives. A further study never inherits. | A mark that `site join` writes: sites that enrolled and never fetched would need a third rule. |
| The store | A file of its own | `profile.json`: release 0.4.1 refuses unknown keys there. `policy.toml`: only the site changes it. |
| The omission | Such a block is frozen for that site, so both loops and the dry run need no new case | Refusing the whole update would also stop the blocks that no token reaches. |

An independent test removed the threshold all the same, in two ways: with a pilot of the same model whose table had another modality, and with `has_tokens = false`
before a site's first fetch. The site took the operator's word, separately in each study. It now keeps each modality that any study has had with tokens, and its
policy can name them. Only that key protects against an operator who never states them.

## Limits

- A lost `thresholds.json` looks like an upgrade, so the site inherits the current thresholds and logs a warning. A value in the policy does not depend on it.
- A faulty site can declare a huge minimum, and hold every block that it contributes to. `status` names it, and a quarantine ends that.
- A site that omits all of its blocks sends nothing, so `status` does not name it.
- `LocalCluster.enroll_site` accepts the initial configuration's thresholds, because a test's author stands for the hospitals too. A later `config set` needs consent there as well.
