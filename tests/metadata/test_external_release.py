import asyncio
from unittest import mock

import pytest

from blockfed.server.metadata import etcd
from blockfed.server.metadata.messages import Header, RangeReply, StatusReply, TransactionReply
from blockfed.server.metadata.store import StoreUnavailableError, Transaction


def write_key(version):
    """Return the gateway of an external etcd with `version`, after one transaction."""
    gateway, header = mock.AsyncMock(), Header()
    gateway.get_status.return_value = StatusReply(header=header, version=version)
    gateway.transact.return_value = TransactionReply(header=header, succeeded=True)
    gateway.read_range.return_value = RangeReply(header=header)
    store = etcd.EtcdStore(["https://127.0.0.1:1"], None, is_external=True)
    store._session = None
    with mock.patch.object(etcd, "EtcdGateway", return_value=gateway):
        asyncio.run(store.transact(Transaction(puts={"key": b""})))
    return gateway


@pytest.mark.parametrize("version", ["3.5.0", "3.5.5"])
def test_release_whose_members_can_diverge_is_refused(version, caplog):
    with pytest.raises(StoreUnavailableError, match="can diverge"):
        write_key(version)

    assert f"runs etcd {version}" in caplog.text


@pytest.mark.parametrize(("version", "read_count"), [("3.4.20", 1), ("3.4.21", 0), ("3.5.6", 0)])
def test_write_waits_for_a_read_if_the_release_replies_before_its_sync(version, read_count):
    assert write_key(version).read_range.call_count == read_count
