# A frozen base outside the versions

## Problem

At 0.3.1, a round with a base of 500M and adapters of 4M parameters moved 4 MB, yet took 5.9 s to commit, 8.3 GB at the workers and 21 CPU
seconds at the site. Constants were chunks of each version: every vote reread them, workers pinned them, and each fetch read and loaded them.

## Options

These were decided by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the digests are | In the schema, which a manifest already names by one digest. The layout omits those tensors, so no code of a round changed. | Skipping constant chunks in each component: 3,800 digests for 4B would stay in every manifest, placement and command. A separate index: one more object to store, repair and restore. |
| The tensors' headers | They stay in `schema.tensors`. | Moving them too would hide a frozen token table from the example thresholds. |
| Chunks | For each tensor | Sections across tensors: PEFT keeps the random original of a head, which differs at each site, and a site may lack or quantize tensors. |
| Which constants | `model.constants` and float8, except buffers | All: a forward pass changes counters, and every model with batch norm would refuse 0.3.1 sites. By size: a small test model would behave unlike a real one. |
| A 0.3.1 site | Refused at its first request | It derives the layout from the schema, so it would need a second schema and second manifests. |
| The plain client | Whole versions by default, as private mappings of one anonymous file | Omitting the base breaks `load_state_dict`. A lazy mapping fails once the client is closed. Shared read-only arrays can still be written through `torch.from_numpy`. |

## Finding a change without reading the base

PEFT merges through `weight.data`, which does not raise `Tensor._version`, and hashing 8 GB takes seconds. So each check compares a tensor's address, version,
dtype and about 256 sampled elements, and reads it whole only if one differs or it requires gradients. A merge changes almost every element.
A sparse edit through `.data` is found only by the whole read at the job's end, at `copy_progress`, or before a load overwrites the tensor.

Merging and unmerging for a validation leaves rounding errors, so a changed checksum alone is no error. The error's norm may be 2^-8 of the tensor's in bfloat16,
2^-11 in float16 and otherwise 2^-19. A permanent merge below that bound cannot be told from rounding, so it is logged. The next load restores the tensor.

The first design took that error from the federation's values, which the first rank downloaded. It lost training silently in three ways: a sparse edit before
`break` or a signal, where no download may delay the exit; a change on another rank; and a merge into a tensor that the site had quantized, which has no
exact values in the federation. The common cause was that the check needed a server. Now each rank keeps a projection of what it loaded: for each 1,024
elements, their sum with fixed random signs, and their norm (31 MB for 4B). The difference of two projections has about the norm of the difference of the
values, so every rank judges its own tensors or shards, at any exit. The price is resolution: in bfloat16, one element must move by about half of the
tensor's RMS to raise, against a tenth before. A smaller edit is logged as rounding.

Quantized tensors are compared by their bits. An undone merge raises there too, because it quantizes twice more and no load can restore it.
bitsandbytes 0.51 (NF4, int8) and torchao 0.18 were checked by hand, on a CPU. NF4 raised without a merge at first: its inference rounds the scales, so only its codes are compared.

## Results

`python -m benchmarks.frozen_base`, on 32 shared cores. Each cell has the adapters alone, then with the base.

| Base | Commit, s | Servers' memory, MB | Servers' CPU s | Site's CPU s | Site's reads, MB |
|---|---|---|---|---|---|
| 300M | 0.143, 0.147 | 1,008, 999 | 0.62, 0.78 | 0.311, 0.336 | 43.1, 43.1 |
| 300M | 0.178, 0.191 | 981, 1,021 | 0.72, 0.80 | 0.335, 0.342 | 43.1, 43.1 |
| 300M | 0.153, 0.139 | 1,008, 955 | 0.71, 0.73 | 0.310, 0.328 | 43.1, 43.1 |
| 1B in 256 tensors, one replica | 0.133, 0.139 | 544, 541 | 0.35, 0.39 | 0.620, 0.703 | 45.0, 45.1 |
| 4B in 256 tensors, one replica | 0.136, 0.116 | 483, 497 | 0.41, 0.38 | 0.705, 0.693 | 45.0, 45.4 |
| The same | 0.242, 0.157 | 504, 515 | 0.53, 0.51 | 0.793, 0.818 | 45.0, 45.4 |

Only 4B ran with the projections. There, the start of a job took 5.5 and 8.4 CPU seconds longer. What still grows with the base is a site's
work for each tensor, and a replica's listing of its directory after each commit.

In `examples/lora.py`, three sites took `all-MiniLM-L6-v2` from an accuracy of 0.41-0.47 to 1.00 on generated reports with unseen findings. Only the
original head's weight differed, and was downloaded.

## Wrong guesses

- **The layout seemed to be all that a site's round reads.** Each step's boundary hashed every parameter of the module, and now skips the base. That check had also
  noticed an adapter that was merged during SIGTERM, so the interruption got its own.
- **One verification seemed free of lasting cost.** With the vote's parallelism, the servers' memory was 1.28 times that of the adapters alone. Servers
  do not return freed memory. With two chunks at a time it was 0.97.
- **A backup by 0.3.1 seemed to need its own refusal,** because it would omit the base. Feature level 4 already refuses that operator.
