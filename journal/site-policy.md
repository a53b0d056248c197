# Site policy, dry run and egress log

**Problem.** A hospital could forbid only lookup tables, had no record of what it sent, and took the schema from the
server at each start. A server that turned a private block into a shared one would have received its training.

## The schema pin

| Option | Result |
|---|---|
| One digest in `policy.toml` | Rejected: `model extend` would stop every site until someone edits the file, or a server message would have to change the file. |
| **The schema in `profile.json`, compared block by block** | Chosen. Appended blocks pass, and `allowed_blocks` excludes them. The dry run needs the stored schema anyway. It trusts the first reply. |

## The log

| Option | Result |
|---|---|
| Truncate an incomplete last line | Rejected: it fails on an append-only file, and deletes a real record that only lost its newline. |
| Skip incomplete lines | Rejected: text could be inserted anywhere. |
| **Hash incomplete lines into the chain** | Chosen. A test cuts a line at every byte, and then the next one. |
| One file for each record, created with `link` | Needs no lock, but 52,000 files a year at ten-minute rounds, and SMB mounts may lack hard links. The outbox needs `flock` already, so without locks the site sends nothing. |
| A cryptographic digest of the payloads | Rejected: a further pass over every byte. The log hashes the chunks' XXH3 checksums, which the encoder has. They identify an upload, but do not bind a dishonest site. |

Only the chosen options were built. The record is synced before the outbox's final sync starts, so the upload still overlaps that.

`Client.submit_update` of 268 MB to a local cluster, until acceptance; five alternating runs on ext4, on a busy AMD EPYC:

| `EgressGuard.authorize_update` | Median | Range |
|---|---|---|
| Replaced by a no-op | 0.402 s | 0.356-0.458 s |
| As shipped | 0.399 s | 0.366-0.433 s |

Its three calls for one update took 10-35 ms together, which is within that noise.

## Violations

At first every violation raised in the PyTorch loops. But a continuous loop's last update can hold a few steps, so
`min_example_count` would have ended jobs depending on timing. The loops now log that case, and the withdrawal of an earlier update.

Counts round down, because rounding up would let a block pass the example threshold with too few examples.

An empty `policy.toml` is valid TOML, and meant the default. An editor's save or a full disk leaves such a file, which
lifted every limit, so it is now an error.

## Few changed rows

Comparing values finds no lookup table under AdamW, whose weight decay changes every row. The dry run takes the median
ratio of trained to base values as the decay, and counts the rest. A layer over token counts with two tokens then shows 2 of 64 columns.
Decay that is not a common factor, as Adam's L2 penalty, or 16-bit rounding of it, still conceals a table from this check.
