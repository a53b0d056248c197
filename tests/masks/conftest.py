import pytest

from tests.masks.harness import ServiceClient, create_cluster


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("masks")) as cluster:
        client = ServiceClient(cluster)
        with client.administrator:
            yield client


@pytest.fixture
def number(service):
    """The number of a round that is not sealed yet."""
    return next(service.round_numbers)
