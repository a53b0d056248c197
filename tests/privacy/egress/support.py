"""A small model whose first layer reads token counts."""

import torch
from torch import nn

from blockfed.site.privacy.egress_log import read_log
from tests.support import intercept_calls

TIMEOUT = 90
CONFIG = """
name = "egress"
rounds = { min_contributors = 1, duration_seconds = 3600 }
cluster = { chunk_bytes = 512, batch_delay_seconds = 0.02 }
blocks = [
    { name = "encoder", tensors = ["0.*"] },
    { name = "head", tensors = ["1.*"] },
    { name = "local", tensors = ["2.*"], private = true },
]
"""


def build_model():
    return nn.Sequential(nn.Linear(64, 8), nn.Linear(8, 4), nn.Linear(4, 1))


def train_model(model):
    """Take one step on token counts in which only the tokens 3 and 40 occur."""
    token_counts = torch.zeros(2, 64)
    token_counts[0, 3] = token_counts[1, 40] = 1
    model.zero_grad()
    model(token_counts).sum().backward()
    torch.optim.AdamW(model.parameters(), lr=0.01, weight_decay=0.1).step()
    return {"loss": 0.5}


def shift_tensors(version):
    return {name: values + 0.01 for name, values in version.tensors.items()}


def read_records(site):
    return [line.record for line in read_log(site) if line.record]


def submit_update(client, example_counts, **options):
    base = client.fetch_version(timeout=TIMEOUT)
    return client.submit_update(
        base, shift_tensors(base), example_counts, timeout=TIMEOUT, **options
    )


def intercept_replies(monkeypatch, expected_endpoint, convert_reply):
    async def intercept_call(_network, endpoint, _request, send):
        reply = await send()
        return convert_reply(reply) if endpoint is expected_endpoint else reply

    intercept_calls(monkeypatch, intercept_call)
