import pytest

from blockfed.transport.connections.no_proxy import is_excluded_from_proxy


@pytest.mark.parametrize(
    ("no_proxy", "host", "is_expected"),
    [
        ("example.org, 127.0.0.0/8", "127.1.2.3", True),
        ("127.0.0.9/24", "127.0.0.1", True),
        ("127.0.0.0/24", "127.0.1.1", False),
        ("::/64", "::1", True),
        ("::/0", "127.0.0.1", False),
        ("127.0.0.0/8", "localhost", False),
        ("127.0.0.0/99,localhost", "localhost", True),
        ("127.0.0.1:7400", "127.0.0.1", True),
        ("*", "127.0.0.1", True),
    ],
)
def test_no_proxy_accepts_names_addresses_and_ranges(monkeypatch, no_proxy, host, is_expected):
    monkeypatch.setenv("no_proxy", no_proxy)

    assert is_excluded_from_proxy(host, 7400) == is_expected
