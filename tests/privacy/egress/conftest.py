"""A small federation, and a capture of what its sites send."""

import os
import uuid
from collections import defaultdict
from dataclasses import dataclass, field

import pytest
import torch

from blockfed.protocol.evaluation import EvaluationRequest
from blockfed.testing import LocalCluster
from blockfed.transport.http.client import HttpNetwork
from tests.privacy.egress.support import CONFIG, build_model, read_records
from tests.support import intercept_calls, write_init_inputs


@pytest.fixture(scope="module")
def cluster(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("egress")
    torch.manual_seed(0)
    tensors = {name: tensor.numpy() for name, tensor in build_model().state_dict().items()}
    paths = write_init_inputs(directory, getattr(request.module, "CONFIG", CONFIG), tensors)
    with LocalCluster(*paths, directory, replica_count=1, worker_count=2) as cluster:
        yield cluster


@pytest.fixture
def site(cluster):
    cluster.close_round()
    yield cluster.enroll_site(uuid.uuid4().hex, [])
    cluster.close_round()


@dataclass
class Capture:
    declarations: dict = field(default_factory=dict)  # by update ID
    payloads: dict = field(default_factory=lambda: defaultdict(dict))  # then by chunk index
    faults: dict = field(default_factory=dict)  # by update ID
    evaluations: list = field(default_factory=list)
    unlogged_requests: list = field(default_factory=list)  # sent before their record was synced


@pytest.fixture
def capture(site, monkeypatch):
    result, synced_messages = Capture(), []
    upload, fsync = HttpNetwork.upload, os.fsync

    def capture_sync(descriptor):
        path = site / "egress.jsonl"
        is_log = path.exists() and os.path.samestat(os.fstat(descriptor), path.stat())
        records = read_records(site) if is_log else []
        fsync(descriptor)
        synced_messages.extend(record.declaration or record.evaluation for record in records)

    async def capture_call(network, _endpoint, request, send):
        if network.credentials.directory != site:  # such as the resend thread of an earlier test
            return await send()
        message = getattr(request, "declaration", None)
        if message:
            result.declarations[message.update_id] = message
            if fault := getattr(request, "fault", None):
                result.faults[message.update_id] = fault
        elif isinstance(request, EvaluationRequest) and request not in result.evaluations:
            result.evaluations.append(message := request)
        if message and message not in synced_messages:
            result.unlogged_requests.append(request)
        return await send()

    async def capture_upload(self, address, endpoint, grant, frames, timeout):
        async def capture_frames():
            async for frame in frames:
                declaration = getattr(grant, "declaration", None)
                if declaration and self.credentials.directory == site:
                    result.payloads[declaration.update_id][frame.index] = bytes(frame.payload)
                yield frame

        return await upload(self, address, endpoint, grant, capture_frames(), timeout)

    monkeypatch.setattr(os, "fsync", capture_sync)
    intercept_calls(monkeypatch, capture_call)
    monkeypatch.setattr(HttpNetwork, "upload", capture_upload)
    return result
