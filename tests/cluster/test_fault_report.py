import pytest

from blockfed import UpdateRefusedError
from blockfed.transport.leader import LeaderClient
from tests.cluster.federation import TIMEOUT, add_noise

TEXT = "mass in the left lower lobe"


@pytest.mark.parametrize(
    ("extra_tensors", "counts"),
    [({}, {"fusion": [TEXT]}), ({}, {"fusion": 1, TEXT: 1}), ({TEXT: 1.0}, {"fusion": 1})],
)
def test_wrong_argument_is_not_sent(federation, monkeypatch, extra_tensors, counts):
    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)
    call, messages = LeaderClient.call, []

    async def record_call(leader, endpoint, request, **options):
        messages.append(request.encode())
        return await call(leader, endpoint, request, **options)

    monkeypatch.setattr(LeaderClient, "call", record_call)
    with pytest.raises(UpdateRefusedError, match=f"{TEXT}|type list"):
        client.submit_update(base, add_noise(base, 0) | extra_tensors, counts, timeout=TIMEOUT)

    assert any(b'"fault":{' in message for message in messages)
    assert not any(TEXT.encode() in message for message in messages)
