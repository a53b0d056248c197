import pytest

from blockfed.transport import session


@pytest.fixture(params=["python", "native"])
def record_loops(request, monkeypatch):
    """Run a test on each implementation of the TLS record loops."""
    if request.param == "python":
        monkeypatch.setattr(session, "_records", None)
    elif session._records is None:
        pytest.skip("the C extension is not built")
