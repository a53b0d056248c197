# Review of membership, privacy defaults and the documents

By a model. "Read" means that the verdict comes from the source or the documents, without a run.

## Contradictions between the documents of 0.3.0

An independent reading, by a model, listed 26. The question for each was whether the code can keep the stronger statement.

| | The two statements | Verdict |
|---|---|---|
| 1 | A block's optimizer is fixed at `init`; `config set` changes it. | The code does more. The first sentence was outdated. |
| 2 | Sites receive the initial file whole; servers lack private tensors. | The code keeps the stronger one, P8. |
| 3 | Training never waits; sites wait without a majority. | Kept by `join_continuously`. `join_federation` trains one round from each version, so waiting is its contract. |
| 4 | `start_update` works in the background; under masking it waits. | Not keepable. The mask needs the current scale and weight, and deferring it would put plaintext in the outbox. The loops call it off the training thread. |
| 5 | Differential privacy trusts no server; servers can conceal charges after a site's restore. | Not keepable in that one case: a restored site has no other copy. The officer's page says so. |
| 6 | Servers never see one update; a value that one site changes is revealed. | Not keepable: an exact sum with one nonzero term is that term. [Details](bugs/masked-sums-reveal-members.md). |
| 7 | A persisted update counts; a roster change, a lost machine or a restore can end it. | Now kept in code for a [roster change](bugs/accepted-after-void.md) within its round, and a [lost machine](bugs/persisted-copies.md). A restore discards the state by definition, and a round has one scale. |
| 8 | A retry has the same outcome; its reason may differ. | The outcome is kept, [late retries included](bugs/invented-refusals.md). Keeping each reason would grow etcd without a bound. |
| 9 | Every site can learn its outcome; a revoked site is refused. | Two promises conflict, and the refusal of a revoked key wins. The site gets a final error, and the outcome once it has joined again. |
| 10 | P10 lacked "at the declared weight"; "exactly K advances". | Restored to P10. The exceptions to K are holds that other promises need. |
| 11 | An encoder and its heads hold under one threshold; their example thresholds differ. | The requirement is about K, which is set by modality. No conflict. |
| 12 | P4: a block that reads a lookup table needs enough examples; the rule goes by modality and token tables. | See below. |
| 13 | Every table is a constant; small ones are not. | Not kept, on purpose: an embedding of sex would stay at its random values. A listed table is a constant at any size. |
| 14 | Retention spares a fetch by number, but not with `recent_versions`. | [Fixed in code](bugs/lease-with-recent-versions.md). |
| 15 | An unknown field is an error; replies ignore it. | True of requests. Refusing it in replies would end rolling upgrades. |
| 16 | A waiting request is answered in 5 s; `/v1/leader` waits 60 s. | That poll is idle on purpose, and ends at once when the leader changes. |
| 17 | Frames have five encoding codes; `masked` is a sixth. | The code has six. The page was incomplete. |
| 18 | Without the C extension a site sends float32; only int8 may be allowed. | The code keeps the limit, with NumPy. The page was wrong. |
| 19 | `float32` means `lossless`, but not in `simulate`. | Kept apart: the simulator needs an uncompressed mode, and released commands use it. |
| 20 | Two rules for a limited count | One page omitted two terms. The code follows the other. |
| 21 | A refused evaluation raises; it is only logged. | `Client` raises and the loops log. The changelog names both. |
| 22 | `config set` lacks `[training]`. | The code has it. |
| 23 | `submit_update` lacks `lookup_tables`. | The code has it. |
| 24 | `block_not_permitted` also goes to read-only sites. | The list of causes was incomplete. |
| 25 | The audit lists every renewal; one could be missing. | [Fixed in code](bugs/unreported-self-renewal.md). |
| 26 | A node can go back until step 5; the level rises after step 4. | Step 5 only checks the level. A leader that waited for a command would leave the fixes of level 3 off by default. |

**P4.** Its promise and its check are unchanged; the sentence is in the column of limits, and 0.3.0 already went by token tables. The wider rule cannot be kept. A model file has no graph, so
"reads" is known only through modalities. Counting every table would give a slide encoder with an embedding of sex or of positions a threshold of 16,384, which 14 sites never meet:
[an earlier design did that](lookup-tables.md). Counting every *listed* table would hold running federations that list small ones. `has_tokens` gives any modality the threshold.

## Suspected faults

| Suspicion | Verdict |
|---|---|
| A deposed leader overwrites observations; a new one shows an old contribution. | [Reproduced and fixed](bugs/observation-checkpoints.md) |
| A roster after a restore; unwritten tokens; etcd's ports; a route to a revoked worker; `init` on a link | [Reproduced and fixed](bugs/operator-commands.md) |
| A short job misses a rotation. | [Reproduced and fixed](bugs/short-job-adoption.md) |
| Replaced keys stop a rotation of over 6,000 sites. | Reproduced on the leader's state, and open. `retire` could drop them, but every replica's file and the mask service would merge them back; that needs a stored cutoff in all three. |
| `add-worker` refuses a revoked worker's address. | True, and kept: two directories would claim one port. The error now names `node reissue`. |
| `round close`, a rollback and an extension are logged although they may not happen. | Read: true. The entry records the request and the manifest its result, as the manual says. |
| The chain of versions is not signed. | Read: whoever can rewrite it holds the signing keys. A digest that is kept elsewhere detects that. |
| A node that is cut off serves a revoked site for 30 s. | Read: it cannot learn of the revocation, and a shorter lease would stop downloads in each failover. |
| A revoked site is served for a second after an old disk; a self-renewal is missing. | Fixed earlier: [one](bugs/revocation-after-old-disk.md), [two](bugs/unreported-self-renewal.md) |
| `reissue` leaves a running node's key valid until its successor starts. | Read: that node may be needed for the quorum. `node revoke` acts at once. |
| Refusals reveal the median norm. | Read: true of any limit that is relative to the others. It is now in the threat model. |
| Spilled uploads are plaintext; the default etcd is 3.4. | Read: both are documented, and unchanged. |
| HAProxy keeps a restarted pod's old address. | Read, and not run: true. Its own resolver ignores `/etc/hosts` and search domains, so turning it on would break other deployments. The Kubernetes section now has the reload. |
| `site join` of 0.2.0 refuses its directory after a rotation. | Released code; later ones compare the first authority. |
| `accept-loss` revives tokens; `site list --csv` invites revoked sites; nodes call a revoked key; `site log` prints escapes | Fixed earlier: [tokens](bugs/restore-tokens.md), [rosters](bugs/partial-roster.md), [keys](bugs/revoked-server-key.md), [escapes](bugs/terminal-escapes.md) |
| A move loses settings that were made on one machine only. | Read: true, except for the etcd endpoints. The command and the runbook say so. |
| A rotation under running sites stalls the rounds. | Not with 100 sites: every round of 20 s counted all of them, and `retire` succeeded after 38 s. A run with 400 showed nothing, because the machine had a load average above 140 and the leader lost its majority before the rotation. |
| Five replicas, and the gateway under load | Not examined |

## The dashboard in Chromium

None of the ten reports of [wrong states](bugs/dashboard-wrong-states.md) and [silent replicas](bugs/dashboard-silent-replica.md) repeats. `tests/dashboard/test_states.py` opens five in the browser, and a script opened the other five once.

- With both followers paused, the page reported the outage after 7.9 s, and no longer after 22 s. The cards keep their last values, dimmed, under that banner.
- A site whose first request came within seconds of the leader's death is "absent", with "no record" of a contact, until its next request. That is the checkpoint's documented lag.
