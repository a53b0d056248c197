import pytest

from tests.metadata.harness import PORTS


@pytest.fixture(autouse=True)
def release_ports():
    yield
    PORTS.close()
