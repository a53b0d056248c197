import pytest

from tests.cluster.federation import Federation


@pytest.fixture(scope="module")
def shared_federation(tmp_path_factory):
    with Federation(tmp_path_factory.mktemp("federation")) as federation:
        yield federation


@pytest.fixture
def federation(shared_federation):
    """A running cluster with an empty open round. Each test enrolls its own sites."""
    shared_federation.close_round()
    return shared_federation
