"""Submits NVIDIA FLARE's FedAvg job: `nvflare_job.py ADMIN_DIRECTORY`."""

import sys
from pathlib import Path

import workload
from nvflare.app_opt.pt.recipes.fedavg import FedAvgRecipe
from nvflare.client.config import ExchangeFormat
from nvflare.recipe import ProdEnv
from nvflare_server import RecordingPersistor

TRANSFER_SETTINGS = {
    "tensor_download_chunk_size": 16 << 20,
    "tensor_streaming_per_request_timeout": 600,
}


def submit_job(admin_directory):
    settings = workload.load_settings()
    recipe = FedAvgRecipe(
        name="benchmark",
        min_clients=settings.site_count,
        num_rounds=settings.round_count,
        train_script=str(Path(__file__).with_name("nvflare_site.py")),
        model_persistor=RecordingPersistor(),
        server_expected_format=ExchangeFormat.PYTORCH,
        enable_tensor_disk_offload=False,  # offloading saves memory and is slower
        server_memory_gc_rounds=1,
        client_memory_gc_rounds=1,
    )
    recipe.add_server_config({**TRANSFER_SETTINGS, "server": {"task_request_interval": 0.5}})
    recipe.add_client_config(
        {**TRANSFER_SETTINGS, "get_task_timeout": 600, "submit_task_result_timeout": 600}
    )
    recipe.add_server_file(workload.__file__)
    recipe.add_client_file(workload.__file__)
    recipe.execute(ProdEnv(str(admin_directory), login_timeout=60, username=admin_directory.name))


if __name__ == "__main__":
    submit_job(Path(sys.argv[1]))
