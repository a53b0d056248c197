"""With quantized steps, the checker still reports an error in the total weight."""

import numpy as np
import pytest

from blockfed.codec.kernels import decode_values, encode_values
from blockfed.model.codec import Encoding
from blockfed.model.config import EncodingConfig
from blockfed.testing.history import check_history
from blockfed.testing.history.events import Submit
from tests.faults.test_history_checker import PROBE, ModelServer

COUNTS = (500, 500, 490, 480, 470, 460, 450, 80)


@pytest.mark.parametrize("encoding", [Encoding.INT8, Encoding.INT4])
@pytest.mark.parametrize(("extra_weight", "promises"), [(0, set()), (20, {"P3"}), (1, {"P3"})])
def test_total_weight_is_exact_although_each_weight_is_rounded(encoding, extra_weight, promises):
    server, updates = ModelServer(), []
    for site, count in zip(PROBE.site_names, COUNTS, strict=True):
        update = Submit(actor=site, sequence=1, base_version=0, example_counts={"trunk": count})
        updates.append(server.record_event(update))

    def quantize_step(tensors, _revisions):
        old_values = server.versions[-1][0]["trunk.weight"]
        step = (tensors["trunk.weight"] - old_values) * (sum(COUNTS) / (sum(COUNTS) + extra_weight))
        rows = [decode_values(encode_values(row, encoding)) for row in step]
        tensors["trunk.weight"] = old_values + np.stack(rows)

    server.commit_version(updates, edit=quantize_step)

    probe = PROBE.replace(encodings=EncodingConfig(download=encoding.value))
    assert {violation.promise for violation in check_history(probe, server.events)} == promises
