"""A small federation, and a site that speaks the protocol without the client."""

import secrets
from contextlib import ExitStack

import ml_dtypes
import numpy as np

from blockfed import Client
from blockfed.client.fetch import fetch_profile
from blockfed.client.session import Session
from blockfed.model.checksum import add_checksums, compute_chunk_checksum
from blockfed.protocol import sites
from blockfed.protocol.rpc import Frame
from blockfed.protocol.sites import Completion, Declaration, SubmitRequest, UpdateState
from blockfed.testing import LocalCluster
from tests.support import write_init_inputs

TIMEOUT = 90

CONFIG = """
name = "test"

[rounds]
duration_seconds = {duration_seconds}
max_staleness = {max_staleness}

[retention]
recent_versions = {recent_versions}

[cluster]
chunk_bytes = 4096
batch_delay_seconds = 0.1

[modalities.pathology]
min_contributors = 5

[[blocks]]
name = "fusion"
tensors = ["fusion.*"]
{fusion}

[[blocks]]
name = "encoder.xray"
tensors = ["xray.*"]
modalities = ["xray"]

[[blocks]]
name = "encoder.pathology"
tensors = ["pathology.*"]
modalities = ["pathology"]

[[blocks]]
name = "head.local"
tensors = ["local.*"]
private = true
"""


def build_model():
    generator = np.random.default_rng(0)

    def draw_tensor(*shape, dtype=np.float32):
        return generator.normal(size=shape).astype(dtype)

    return {
        "fusion.weight": draw_tensor(70, 50),
        "fusion.bias": draw_tensor(70),
        "xray.weight": draw_tensor(3000),
        "xray.float16": np.full(100, 1.5, np.float16),
        "xray.bfloat16": draw_tensor(100, dtype=ml_dtypes.bfloat16),
        "xray.norm.running_var": np.ones(8, np.float32),
        "xray.norm.num_batches_tracked": np.array(7),
        "pathology.weight": draw_tensor(128, 96),
        "local.weight": draw_tensor(512),
    }


def write_inputs(directory, duration_seconds=3600, max_staleness=2, fusion=""):
    config = CONFIG.format(
        duration_seconds=duration_seconds,
        max_staleness=max_staleness,
        recent_versions=max_staleness + 1,
        fusion=fusion,
    )
    return write_init_inputs(directory, config, build_model(), {"format": "pt"})


def add_noise(version, seed, scale=0.01):
    """Return every floating-point tensor of `version` plus seeded noise, in float32."""
    generator = np.random.default_rng(seed)
    return {
        name: tensor.astype(np.float32) + generator.normal(0, scale, tensor.shape).astype("f4")
        for name, tensor in version.tensors.items()
        if tensor.dtype.kind != "i"
    }


def assert_is_mean(version, name, tensor_sets, weights=None):
    values = [tensors[name].astype(np.float64) for tensors in tensor_sets]
    expected = np.average(values, axis=0, weights=weights)
    np.testing.assert_allclose(version.tensors[name], expected, rtol=0, atol=1e-6)


class Federation(ExitStack):
    def __init__(self, directory, duration_seconds=3600, max_staleness=2, fusion="", **options):
        super().__init__()
        inputs = write_inputs(directory, duration_seconds, max_staleness, fusion)
        self.cluster = self.enter_context(
            LocalCluster(*inputs, directory, **{"worker_count": 3} | options)
        )

    def enroll_site(self, modalities):
        return self.cluster.enroll_site(f"site-{secrets.token_hex(4)}", modalities)

    def add_clients(self, count, modalities=("xray",)):
        return [self.enter_context(Client(self.enroll_site(modalities))) for _ in range(count)]

    def add_raw_site(self):
        return self.enter_context(RawSite(self.enroll_site(["xray"])))

    def close_round(self):
        return self.cluster.close_round(TIMEOUT)


class RawSite(Session):
    """Sends exactly what a test asks for, with none of the client's checks."""

    def __init__(self, directory):
        super().__init__(directory)
        self.layout = self.run_coroutine(fetch_profile(self._leader), TIMEOUT).layout

    def build_declaration(self, base, example_counts):
        return Declaration(
            update_id=secrets.token_hex(16), base=base, example_counts=example_counts
        )

    def submit_declaration(self, declaration, completion=None):
        wait_while = (UpdateState.WAITING, UpdateState.COMPLETE)
        request = SubmitRequest(
            declaration=declaration, completion=completion, wait_while=wait_while
        )
        while True:
            status = self.run_coroutine(self._leader.call(sites.SUBMIT_UPDATE, request), TIMEOUT)
            if status.state not in wait_while:
                return status

    def build_frames(self, declaration, value):
        return [
            Frame(chunk.index, np.full(chunk.size // 4, value, np.float32).data.cast("B"))
            for chunk in self.layout.get_trainable_chunks(declaration.example_counts)
        ]

    def send_frames(self, plan, frames, address=None):
        async def generate_frames(frame):
            yield frame

        for frame in frames:
            target = address or plan.routing.get_address(frame.index)
            upload = self._network.upload(
                target, sites.STAGE_CHUNKS, plan.grant, generate_frames(frame), 30
            )
            self.run_coroutine(upload, TIMEOUT)

    def report_completion(self, plan, frames):
        checksum = add_checksums(
            compute_chunk_checksum(frame.index, frame.payload) for frame in frames
        )
        completion = Completion(upload_id=plan.grant.upload_id, checksum=checksum)
        return self.submit_declaration(plan.grant.declaration, completion)
