from contextlib import nullcontext

import pytest

from blockfed import UpdateRefusedError
from tests.cluster.federation import TIMEOUT, Federation

MEDIAN_EXAMPLE_COUNT = 16


@pytest.mark.parametrize(
    ("size_ratio", "norm_ratio", "is_refused"),
    [
        pytest.param(100, 300, False, id="large_site_with_many_steps"),
        pytest.param(5, 110, True, id="ordinary_site_above_the_ratio"),
        pytest.param(10**6, 1000, True, id="faulty_site_of_any_size"),
    ],
)
def test_norm_limit_grows_with_site_size_up_to_a_cap(tmp_path, size_ratio, norm_ratio, is_refused):
    with Federation(tmp_path, replica_count=1) as federation:
        *small_clients, large_client = federation.add_clients(4)
        base = large_client.fetch_version(timeout=TIMEOUT)

        def submit_delta(client, delta, example_count):
            trained = {name: values + delta for name, values in base.tensors.items()}
            client.submit_update(base, trained, {"fusion": example_count}, timeout=TIMEOUT)

        for client in small_clients:
            submit_delta(client, 0.01, MEDIAN_EXAMPLE_COUNT)
        refusal = pytest.raises(UpdateRefusedError, match="norm_outlier")
        with refusal if is_refused else nullcontext():
            submit_delta(large_client, 0.01 * norm_ratio, MEDIAN_EXAMPLE_COUNT * size_ratio)
