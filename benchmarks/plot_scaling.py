"""Plot the throughput in the scaling table of docs/scaling.md."""

import re
from pathlib import Path

import matplotlib.pyplot as plt

DOCS_DIRECTORY = Path(__file__).parent.parent / "docs"
ROW_PATTERN = r"^\| (\d+) \|.*\| ([\d.]+) \| \d+% \|$"  # worker cores, GB/s

rows = re.findall(ROW_PATTERN, (DOCS_DIRECTORY / "scaling.md").read_text(), re.MULTILINE)
rates = {int(core_count): float(rate) for core_count, rate in rows}
base_count = min(rates)
figure, axes = plt.subplots(figsize=(6, 4), layout="constrained")
for fraction, style in ((1, "--"), (0.8, ":")):
    ideal_rates = [fraction * rates[base_count] * count / base_count for count in rates]
    label = f"{fraction:.0%} of the rate per core at {base_count}"
    axes.loglog(list(rates), ideal_rates, style, color="gray", label=label)
axes.loglog(list(rates), list(rates.values()), "o-", label="Measured, median of three rounds")
axes.set_xticks(list(rates), list(map(str, rates)))
axes.set_yticks([1, 2, 4, 8, 16], ["1", "2", "4", "8", "16"])
axes.minorticks_off()
axes.set(xlabel="Worker cores", ylabel="GB/s, both directions over the turnaround")
axes.legend()
figure.savefig(DOCS_DIRECTORY / "images/scaling.png", dpi=110)
