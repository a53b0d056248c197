"""One NVIDIA FLARE site: receives the model, adds its offset and sends it back."""

import nvflare.client as flare
import workload


def run_site():
    flare.init()
    site_index = int(flare.get_site_name().removeprefix("site-"))
    metadata = {"NUM_STEPS_CURRENT_ROUND": workload.get_example_count(site_index)}
    while flare.is_running():
        tensors = flare.receive().params
        for tensor in tensors.values():
            tensor += workload.get_site_offset(site_index)
        flare.send(flare.FLModel(params=tensors, meta=dict(metadata)))
        del tensors


if __name__ == "__main__":
    run_site()
