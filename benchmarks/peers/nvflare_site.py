"""One NVIDIA FLARE site: receives the model, adds its delta and sends it back."""

import nvflare.client as flare
import torch
import workload


def run_site():
    flare.init()
    site_index = int(flare.get_site_name().removeprefix("site-"))
    metadata = {"NUM_STEPS_CURRENT_ROUND": workload.get_example_count(site_index)}
    delta = torch.from_numpy(workload.generate_delta(workload.load_settings(), site_index))
    while flare.is_running():
        tensors = flare.receive().params
        for tensor in tensors.values():
            tensor += delta
        flare.send(flare.FLModel(params=tensors, meta=dict(metadata)))
        del tensors


if __name__ == "__main__":
    run_site()
