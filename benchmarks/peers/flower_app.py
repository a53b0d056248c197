"""Flower's server (`flower_app.py ADDRESS`) or one site (`flower_app.py ADDRESS SITE_INDEX`)."""

import sys
from pathlib import Path

import workload
from flwr.client import NumPyClient, start_client
from flwr.common import ndarrays_to_parameters, parameters_to_ndarrays
from flwr.server import ServerConfig, start_server
from flwr.server.strategy import FedAvg


class RecordingFedAvg(FedAvg):
    def __init__(self, settings):
        model = workload.create_model(settings)
        super().__init__(
            fraction_evaluate=0.0,
            min_fit_clients=settings.site_count,
            min_available_clients=settings.site_count,
            inplace=True,
            initial_parameters=ndarrays_to_parameters(list(model.values())),
        )
        self._settings = settings
        self._tensor_names = list(model)

    def evaluate(self, server_round, parameters):
        workload.record_round(self._settings, server_round)
        if server_round == self._settings.round_count:
            tensors = zip(self._tensor_names, parameters_to_ndarrays(parameters), strict=True)
            workload.record_result(self._settings, dict(tensors))


class DeltaClient(NumPyClient):
    def __init__(self, site_index):
        self._site_index = site_index
        self._delta = workload.generate_delta(workload.load_settings(), site_index)

    def fit(self, parameters, config):
        for tensor in parameters:
            tensor += self._delta
        return parameters, workload.get_example_count(self._site_index), {}


def run_server(address):
    settings = workload.load_settings()
    file_names = "ca.crt", "server.crt", "server.key"
    start_server(
        server_address=address,
        config=ServerConfig(num_rounds=settings.round_count),
        strategy=RecordingFedAvg(settings),
        certificates=tuple(Path(name).read_bytes() for name in file_names),
    )


def run_site(address, site_index):
    start_client(
        server_address=address,
        client=DeltaClient(site_index).to_client(),
        root_certificates=Path("ca.crt").read_bytes(),
        insecure=False,
    )


if __name__ == "__main__":
    if len(sys.argv) == 2:
        run_server(sys.argv[1])
    else:
        run_site(sys.argv[1], int(sys.argv[2]))
