"""A retry has its update's outcome, although the site's changed policy gives it another ID."""

import pytest

from blockfed import Client, PolicyError, UpdateRefusedError
from blockfed.protocol.sites import SUBMIT_UPDATE
from blockfed.site.privacy.mask_setup import set_policy_value
from blockfed.site.submission import equivalent_updates
from blockfed.site.submission.delivery import UpdateDelivery
from blockfed.site.submission.outbox import Outbox
from blockfed.transport.leader import LeaderClient
from tests.cluster.federation import TIMEOUT, add_noise
from tests.cluster.test_secure_aggregation import BLOCKS, start_federation
from tests.support import wait_until

COUNTS = {"fusion": 123}


@pytest.fixture
def requests(monkeypatch):
    """Each request to the leader, as JSON."""
    bodies, original = [], LeaderClient.call

    async def call_leader(self, endpoint, request, *arguments):
        bodies.append(request.model_dump_json())
        return await original(self, endpoint, request, *arguments)

    monkeypatch.setattr(LeaderClient, "call", call_leader)
    return bodies


def submit_noise(client, base, counts=COUNTS):
    return client.submit_update(base, add_noise(base, 0), counts, timeout=TIMEOUT)


def store_update(monkeypatch, client, base, counts):
    """Leave the update in the outbox, as an outage does, and return its ID."""
    original = LeaderClient.call

    async def call_leader(self, endpoint, *arguments):
        if endpoint is SUBMIT_UPDATE:
            raise OSError("the update is not sent")
        return await original(self, endpoint, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(LeaderClient, "call", call_leader)
        update_id = client.start_update(base, add_noise(base, 0), counts).update_id
        client.close(persist=False)
    assert Outbox(client.directory / "outbox").has_entry(update_id)
    return update_id


@pytest.mark.parametrize("is_committed", [True, False])
@pytest.mark.parametrize(("old_multiple", "new_multiple"), [(1, 10), (10, 1)])
def test_retry_after_a_change_of_rounding(federation, is_committed, old_multiple, new_multiple):
    (client,) = federation.add_clients(1)
    set_policy_value(client.directory, "round_counts_to", old_multiple)
    base = client.fetch_version(timeout=TIMEOUT)
    first = submit_noise(client, base)
    if is_committed:
        federation.close_round()
    set_policy_value(client.directory, "round_counts_to", new_multiple)

    retry = client.start_update(base, add_noise(base, 0), COUNTS, timeout=TIMEOUT)
    if not is_committed:  # after a void, the first update would be withdrawn
        with pytest.raises(TimeoutError):
            retry.wait_until_accepted(2)
    federation.close_round()

    assert retry.wait(TIMEOUT) == first.wait(TIMEOUT)
    with pytest.raises(UpdateRefusedError, match="duplicate_update"):
        submit_noise(client, base, {"fusion": 456})


@pytest.mark.parametrize("is_committed", [True, False])
def test_retry_of_an_update_that_release_040_encoded(federation, is_committed):
    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)
    first = submit_noise(client, base)
    if is_committed:
        federation.close_round()
    (client.directory / equivalent_updates.FILE_NAME).unlink()  # that release has no such file
    set_policy_value(client.directory, "round_counts_to", 10)

    retry = client.start_update(base, add_noise(base, 0), COUNTS, timeout=TIMEOUT)
    federation.close_round()

    assert retry.wait(TIMEOUT) == first.wait(TIMEOUT)
    with pytest.raises(UpdateRefusedError, match="duplicate_update"):
        client.submit_update(base, add_noise(base, 1), COUNTS, timeout=TIMEOUT)


def test_retry_that_the_first_update_overtakes_has_its_outcome(federation, monkeypatch):
    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)
    first = submit_noise(client, base)
    federation.close_round()
    set_policy_value(client.directory, "round_counts_to", 10)

    async def miss_first_lookup(_self, _update, _ids):
        monkeypatch.undo()

    monkeypatch.setattr(UpdateDelivery, "_wait_for_equivalent_update", miss_first_lookup)

    assert submit_noise(client, base).wait(TIMEOUT) == first.wait(TIMEOUT)


def test_withdrawn_id_is_never_sent_and_its_content_counts(federation, monkeypatch, requests):
    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)
    withdrawn_id = store_update(monkeypatch, client, base, COUNTS)
    set_policy_value(client.directory, "round_counts_to", 10)

    with Client(client.directory) as client:
        retry = submit_noise(client, base)
        number = federation.close_round()
        assert retry.wait(TIMEOUT).version_number == number

    assert any(retry.update_id in body for body in requests)
    assert not any(withdrawn_id in body or '"fusion":123' in body for body in requests)


@pytest.mark.parametrize("is_from_040", [False, True])
def test_masked_update_after_a_stricter_policy(tmp_path, monkeypatch, is_from_040):
    counts = dict.fromkeys(BLOCKS, 100)
    with start_federation(tmp_path) as masked:
        base = masked.fetch_version()
        first, *_ = [masked.submit_update(index) for index in range(4)]
        masked.clients[0].close(persist=False)
        store_update(monkeypatch, masked.clients[4], masked.clients[4].fetch_version(), counts)
        masked.close_round()
        for index in (0, 4):
            if is_from_040:
                (masked.directories[index] / equivalent_updates.FILE_NAME).unlink()
            set_policy_value(masked.directories[index], "min_contributors", 4)
        resumed_tasks, start_update = {}, UpdateDelivery.start_update

        def record_task(self, entry, *arguments):
            update = start_update(self, entry, *arguments)
            resumed_tasks.setdefault(self._directory, update.task)
            return update

        monkeypatch.setattr(UpdateDelivery, "start_update", record_task)
        with Client(masked.directories[0]) as counted, Client(masked.directories[4]) as unsent:
            wait_until(lambda: all(task.done() for task in resumed_tasks.values()))
            assert resumed_tasks[counted.directory].result().version_number == base.number + 1
            assert isinstance(resumed_tasks[unsent.directory].exception(), PolicyError)

            retry = submit_noise(counted, counted.reopen_version(base.id), counts)
            assert retry.update_id != first.update_id
            assert retry.wait(TIMEOUT).version_number == base.number + 1

            retry = submit_noise(unsent, unsent.reopen_version(base.id), counts)
            for index in (1, 2, 3):
                masked.submit_update(index)
            masked.close_round()
            assert retry.wait(TIMEOUT).counted_blocks == list(BLOCKS)
