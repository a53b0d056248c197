"""The limits that together keep a version's record small enough to commit."""

DEFAULT_PLANNED_SITE_COUNT = 400
# A contribution is one block of one site. It takes up to 0.8 kB of a ledger, and the leader
# processes a ledger between two renewals of its leadership. See journal/capacity.md.
MAX_CONTRIBUTION_COUNT = 300_000
# Each site's last replaced key takes 96 bytes of the cluster's state, which is one etcd value.
MAX_SITE_COUNT = 10_000
MAX_REPLACED_KEY_COUNT = 12_000  # a site has two for a day after its renewal
MAX_CHUNK_COUNT = 200_000  # one etcd value, of at most 1.5 MiB, names every chunk's owner
# A masked update's declaration, with the longest names, takes 0.6 kB of 1 MiB for each block.
MAX_MASKED_BLOCK_COUNT = 1500
# In one ledger, as JSON:
MAX_METRIC_BYTES = 16 << 20
MAX_EVALUATION_BYTES = 32 << 20
# In one manifest, which every site downloads, each step takes 0.2 kB. A chunk may always have one.
MAX_STEP_COUNT = 20_000
MAX_STEPS_PER_CHUNK = 8
MAX_EXTENSION_BYTES = 2 << 20  # of all extensions, as JSON; a tensor takes about 0.15 kB
MAX_RECORD_BYTES = 512 << 20  # all of the above, and a manifest with the most chunks


def find_capacity_fault(site_count: int, contribution_count: int) -> str | None:
    if site_count > MAX_SITE_COUNT:
        return f"{site_count:,} sites are above the limit of {MAX_SITE_COUNT:,}"
    if contribution_count > MAX_CONTRIBUTION_COUNT:
        return (
            f"{site_count:,} sites could make {contribution_count:,} contributions to blocks in "
            f"one round, above the limit of {MAX_CONTRIBUTION_COUNT:,}"
        )
    return None
