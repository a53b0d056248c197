"""Compare orders of admission in a fluid model of `tuvara` on `tuvara-day`'s links.

The servers are infinitely fast, and an update holds its staging space until 2 s after its upload.
Prints the time of the last upload over that of the slowest site alone. See ../turnaround.md.
"""

import heapq
from collections import Counter

from blockfed.simulation.population import build_sites
from blockfed.simulation.workload import load_workload

SITES = build_sites(load_workload("tuvara").replace(links=load_workload("tuvara-day").links))
SITE_COUNTS = Counter(block for site in SITES for block in site.example_counts)
LONGEST_SECONDS = max(site.transfer_seconds for site in SITES)


def get_rarity(site):
    return min(SITE_COUNTS[block] for block in site.example_counts)


ORDERS = {
    "rare, then long": lambda site: (get_rarity(site), -site.transfer_seconds),
    "long": lambda site: -site.transfer_seconds,
    "a tenth of the sites or fewer, then long": lambda site: (
        min(get_rarity(site), len(SITES) / 10),
        -site.transfer_seconds,
    ),
    "above half of the longest, then rare, then long": lambda site: (
        -site.transfer_seconds * (site.transfer_seconds > LONGEST_SECONDS / 2),
        *ORDERS["rare, then long"](site),
    ),
}


def compute_upload_seconds(order, free_bytes):
    now, running = 0, []
    for site in sorted(SITES, key=order):
        while free_bytes < site.update_bytes:
            now, size = heapq.heappop(running)
            free_bytes += size
        free_bytes -= site.update_bytes
        heapq.heappush(running, (now + site.transfer_seconds + 2, site.update_bytes))
    return max(running)[0]


if __name__ == "__main__":
    print(f"slowest upload: {LONGEST_SECONDS:.0f} s")
    for gigabytes in (40, 55, 70, 85, 100, 150):
        for name, order in ORDERS.items():
            ratio = compute_upload_seconds(order, gigabytes * 1e9) / LONGEST_SECONDS
            print(f"{gigabytes} GB, {name}: {ratio:.2f}")
