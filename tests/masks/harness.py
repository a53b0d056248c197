"""Calls a running mask service with the credentials of a replica and of a worker."""

import asyncio
import itertools
import secrets

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blockfed.codec.masked import sum_masks
from blockfed.model.schema import TensorKind
from blockfed.operator.masks import MaskAdministrator
from blockfed.protocol import masks
from blockfed.protocol.errors import RequestError
from blockfed.protocol.mask_administration import MaskSite
from blockfed.protocol.masks import EnvelopeHeader, MaskedSection
from blockfed.security.envelopes import build_envelope, get_public_key
from blockfed.testing import LocalCluster
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.tls import Credentials
from tests.support import write_init_inputs

TIMEOUT = 120
VALUE_COUNT = 1001
WEIGHT_LIMIT = 100
PARAMETERS = MaskedSection("trunk", TensorKind.PARAMETER, start=1, stop=7, scale=1e-6, weight=10)
BUFFERS = PARAMETERS._replace(kind=TensorKind.BUFFER, start=0, stop=1)
HEAD = PARAMETERS._replace(block="head", start=7, stop=9)
SECTION_IDS = (BUFFERS.id, PARAMETERS.id, HEAD.id)

CONFIG = """
name = "masked"
rounds.duration_seconds = 86400
cluster.batch_delay_seconds = 0.1
secure_aggregation.enabled = true
blocks = [{ name = "trunk", tensors = ["*"] }]
"""


def write_inputs(directory, config=CONFIG):
    return write_init_inputs(directory, config, {"weight": np.zeros(100, np.float32)})


def create_cluster(directory):
    return LocalCluster(*write_inputs(directory), directory, replica_count=1, worker_count=1)


class ServiceClient:
    def __init__(self, cluster):
        self.cluster = cluster
        self.administrator = MaskAdministrator(cluster.mask_service_directory)
        self.round_numbers = itertools.count(1)
        self.signing_keys = {}
        self.seeds = {}

    def register_sites(self, count):
        keys = {f"site-{secrets.token_hex(8)}": Ed25519PrivateKey.generate() for _ in range(count)}
        self.signing_keys |= keys
        sites = [
            MaskSite(name=name, signing_key=get_public_key(key), weight_limit=WEIGHT_LIMIT)
            for name, key in keys.items()
        ]
        self.administrator.add_sites(sites, TIMEOUT)
        return list(keys)

    def build_envelope(self, name, signing_key=None, seed=None, **changes):
        header = EnvelopeHeader(
            service_key=self.administrator.info.service_key,
            site=name,
            schema_digest="0" * 64,
            base_number=5,
            min_contributors=1,
            weight_capacity=1024,
            sections=(PARAMETERS,),
        ).replace(**changes)
        seed = seed or secrets.token_bytes(32)
        envelope = build_envelope(header, seed, signing_key or self.signing_keys[name])
        self.seeds[envelope.digest] = seed
        return envelope

    def build_envelopes(self, count, **changes):
        return [self.build_envelope(name, **changes) for name in self.register_sites(count)]

    def send_request(self, directory, send, retries=True):
        async def repeat_request():
            async with HttpNetwork(Credentials(directory)) as network, asyncio.timeout(TIMEOUT):
                while True:
                    try:
                        return await send(network)
                    except RequestError as error:
                        if error.is_permanent or not retries:
                            raise
                    await asyncio.sleep(0.05)

        return asyncio.run(repeat_request())

    def call_node(self, endpoint, request, node_index=0, retries=True):
        address = self.cluster.mask_nodes[node_index].address
        return self.send_request(
            self.cluster.replicas[0].directory,
            lambda network: network.call(address, endpoint, request, TIMEOUT),
            retries,
        )

    def check_envelope(self, envelope):
        return self.call_node(masks.CHECK_ENVELOPES, masks.Envelopes(envelopes=[envelope])).faults[
            0
        ]

    def seal_round(self, number, envelopes, sections=SECTION_IDS, **options):
        request = masks.SealRequest(round_number=number, envelopes=envelopes, sections=sections)
        return self.call_node(masks.SEAL_ROUND, request, **options)

    def prepare_masks(self, number, envelopes):
        request = masks.PrepareMasks(
            round_number=number, envelopes=envelopes, value_counts=[VALUE_COUNT] * HEAD.stop
        )
        for index in range(len(self.cluster.mask_nodes)):
            self.call_node(masks.PREPARE_MASKS, request, index)

    def read_sums(self, number, section=PARAMETERS, node_index=0, retries=True):
        value_counts = dict.fromkeys(range(section.start, section.stop), VALUE_COUNT)
        request = masks.ReadMaskSums(round_number=number, value_counts=value_counts)
        address = self.cluster.mask_nodes[node_index].address

        async def download_sums(network):
            sums = {}
            async with network.download(address, masks.READ_MASK_SUMS, request, TIMEOUT) as reader:
                while header := await reader.read_header():
                    sums[header.index] = bytes(await reader.read_payload())
            return sums

        return self.send_request(self.cluster.workers[0].directory, download_sums, retries)

    def compute_expected_sums(self, envelopes, section=PARAMETERS):
        seeds = [self.seeds[envelope.digest] for envelope in envelopes]
        indexes = range(section.start, section.stop)
        return {index: sum_masks(seeds, index, VALUE_COUNT).tobytes() for index in indexes}
