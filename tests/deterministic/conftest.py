import pytest

from tests.deterministic.network import Fabric


@pytest.fixture
def failing_tunnels(monkeypatch):
    """No replica relays, as during an upgrade, so that only the other remedies can succeed."""
    monkeypatch.setattr(Fabric, "has_tunnels", False)
