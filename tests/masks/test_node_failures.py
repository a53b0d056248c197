"""A seal survives the failures of mask nodes."""

import shutil

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from tests.masks.harness import TIMEOUT
from tests.support import wait_until


@pytest.fixture(autouse=True)
def recover_nodes(service):
    yield
    service.cluster.heal()
    for node in service.cluster.mask_nodes:
        node.start()
    for node in service.cluster.mask_nodes:
        wait_for_state(service, node, "running")


def wait_for_state(service, node, prefix):
    get_status = service.administrator.get_status
    wait_until(lambda: get_status()[node.name].etcd_state.startswith(prefix), TIMEOUT)


def assert_no_quorum(service, number, envelopes):
    with pytest.raises(RequestError) as error_info:
        service.seal_round(number, envelopes, retries=False)
    assert error_info.value.code is ErrorCode.NO_QUORUM


def assert_sealed(service, number, envelopes):
    with pytest.raises(RequestError, match="sealed with other envelopes"):
        service.seal_round(number, envelopes[1:])
    assert service.read_sums(number) == service.compute_expected_sums(envelopes)


def test_an_isolated_node_cannot_seal(service, number):
    envelopes = service.build_envelopes(4)
    service.cluster.partition(service.cluster.mask_nodes[:1])

    service.seal_round(number, envelopes, node_index=1)

    assert_no_quorum(service, number, envelopes[1:])
    assert service.read_sums(number, node_index=2) == service.compute_expected_sums(envelopes)
    service.cluster.heal()
    assert_sealed(service, number, envelopes)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_node_that_lost_a_seal_recovers_it_before_it_answers(service, number, tmp_path, disk):
    node, _, absent_node = service.cluster.mask_nodes
    envelopes = service.build_envelopes(4)
    node.kill()
    shutil.copytree(node.data_directory, tmp_path / "old")
    (tmp_path / "empty").mkdir()
    node.start()
    wait_for_state(service, node, "running")
    absent_node.kill()
    service.seal_round(number, envelopes)

    # The two nodes that run next are a majority, and neither disk has the seal.
    for stopped_node in service.cluster.mask_nodes:
        stopped_node.kill()
    shutil.rmtree(node.data_directory)
    shutil.move(tmp_path / disk, node.data_directory)
    node.start()
    absent_node.start()
    wait_for_state(service, absent_node, "waiting for peers: no answer from mask-1")
    wait_for_state(service, node, ("waiting for peers", "rejoining"))

    assert_no_quorum(service, number, envelopes[1:])
    service.cluster.mask_nodes[1].start()
    assert_sealed(service, number, envelopes)


def test_stopped_node_restarts_beside_an_absent_one_but_its_copy_does_not(
    service, number, tmp_path
):
    _, node, absent_node = service.cluster.mask_nodes
    envelopes = service.build_envelopes(4)
    absent_node.kill()
    node.stop()
    shutil.copytree(node.data_directory, tmp_path / "old")

    node.start()
    wait_for_state(service, node, "running")
    service.seal_round(number, envelopes)

    node.kill()
    shutil.rmtree(node.data_directory)
    shutil.move(tmp_path / "old", node.data_directory)
    node.start()
    wait_for_state(service, node, "rejoining")
    assert_no_quorum(service, number, envelopes[1:])
    absent_node.start()
