import pytest

from blockfed.transport.connections import direct_session, session_factory
from blockfed.transport.connections.session import TlsSession


@pytest.fixture(params=["public", "python", "native"])
def record_loops(request, monkeypatch):
    """Run a test on each implementation of the TLS record loops."""
    if request.param == "public":
        monkeypatch.setattr(session_factory, "select_session_type", lambda: TlsSession)
    elif request.param == "python":
        monkeypatch.setattr(direct_session, "_records", None)
    elif direct_session._records is None:
        pytest.skip("the C extension is not built")
