"""One site, which prints a word for each result. Every update adds one number to a whole block."""

import sys
import time
import traceback

import numpy as np

from blockfed import Client, UpdateRefusedError

INITIAL_VALUES = np.random.default_rng(0).integers(1000, 2000, 9 << 19).astype(np.float32)
TIMEOUT_SECONDS = 180


def check_tensors(tensors, revision=None):
    """Each update of `fixed` adds 1. Continuous jobs add any amount to `varying`."""
    offsets = tensors["varying"] - INITIAL_VALUES
    is_uniform = offsets.min() > -0.1 and np.ptp(offsets) < 0.1
    revision = tensors["fixed"][0] - INITIAL_VALUES[0] if revision is None else revision
    is_exact = np.array_equal(tensors["fixed"], INITIAL_VALUES + revision)
    print("intact" if is_uniform and is_exact else "ERROR:values", flush=True)


def run_client(directory, deadline, has_uploads):
    number = -1
    with Client(directory) as client:
        while time.monotonic() < deadline:
            version = client.wait_for_version(number, timeout=TIMEOUT_SECONDS)
            number = version.number
            time.sleep(1)  # an abandoned thread may write after the fetch
            check_tensors(version.tensors, version.block_revisions["fixed"])
            try:
                if has_uploads:
                    tensors = {"fixed": version.tensors["fixed"] + 1}
                    submission = client.submit_update(version, tensors, {"fixed": 1})
                    submission.wait(TIMEOUT_SECONDS)
                    print("committed", flush=True)
            except UpdateRefusedError as error:
                is_stale = error.reason == "stale_base_version"
                print("stale" if is_stale else f"ERROR:{error.reason}", flush=True)


def run_continuous_job(directory, deadline):
    import torch

    from blockfed.torch import join_continuously

    def check_module(*_):
        check_tensors({name: value.numpy() for name, value in model.state_dict().items()})

    model = torch.nn.ParameterDict(
        {name: torch.zeros(len(INITIAL_VALUES)) for name in ("fixed", "varying")}
    )
    optimizer = torch.optim.SGD([model["varying"]], lr=0.125)
    model["varying"].grad = -torch.ones_like(model["varying"])
    deadline = min(deadline, time.monotonic() + 60)
    with join_continuously(model, directory, {"varying": 1}, on_version=check_module) as site:
        while time.monotonic() < deadline:
            time.sleep(0.5)
            optimizer.step()
            site.finish_step(example_count=1)
    check_module()
    print("jobs", flush=True)


def run_site(kind, directory, seconds):
    deadline = time.monotonic() + float(seconds)
    while time.monotonic() < deadline:
        try:
            if kind == "continuous":
                run_continuous_job(directory, deadline)
            else:
                run_client(directory, deadline, has_uploads=kind == "uploader")
        except Exception as error:
            traceback.print_exc()
            print(f"ERROR:{type(error).__name__}", flush=True)


if __name__ == "__main__":
    run_site(*sys.argv[1:])
