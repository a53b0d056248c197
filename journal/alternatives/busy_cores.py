"""Time variants of `tuvara --scale 0.2` on an idle machine, with the last round's busy cores.

    busy_cores.py "--encoding int4" "NAME=VALUE --encoding int4 --workers 16"

A variant has environment variables and options. The busy cores are those of 16 equal intervals.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

FIELDS = {
    "p99": "turnaround_p99",
    "up": "upload",
    "commit": "commit",
    "down": "download",
    "servers": "server_cpu",
    "sites": "site_cpu",
}
INTERVAL_COUNT = 16


def measure_variant(words, directory):
    marker_path, output_path = directory / "markers.json", directory / "output"
    command = [sys.executable, Path(__file__).with_name("round_profile.py"), "--markers"]
    command += [marker_path, "tuvara", "--scale", "0.2", *(w for w in words if "=" not in w)]
    environment, samples = os.environ | dict(w.split("=") for w in words if "=" in w), []
    with output_path.open("w") as output:
        process = subprocess.Popen(command, env=environment, stdout=output)
        while process.poll() is None:
            seconds = psutil.cpu_times()
            samples.append((time.monotonic(), seconds.idle + seconds.iowait))
            time.sleep(0.05)
    if process.returncode:
        return "failed"
    rounds = json.loads(output_path.read_text().splitlines()[-1])["rounds"]
    markers = json.loads(marker_path.read_text())
    times = np.linspace(markers["start"], markers["ends"]["download"], INTERVAL_COUNT + 1)
    idle_cores = np.diff(np.interp(times, *np.transpose(samples))) / np.diff(times)
    cells = [
        f"{label} " + "/".join(f"{result[f'{field}_seconds']:.3g}" for result in rounds)
        for label, field in FIELDS.items()
    ]
    return ", ".join([*cells, "cores " + " ".join(f"{os.cpu_count() - n:.0f}" for n in idle_cores)])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        lines = [f"[{v}] {measure_variant(v.split(), Path(name))}" for v in sys.argv[1:]]
    print(*lines, sep="\n")
