from blockfed.model.ledger import AcceptedUpdate
from blockfed.server.coordinator.example_threshold import count_examples_without_largest


def build_update(example_counts, buffer_only_blocks=()):
    return AcceptedUpdate(
        site="site",
        update_id="update",
        base_version=0,
        example_counts=example_counts,
        weight_factor=1,
        norms={},
        metrics={},
        buffer_only_blocks=buffer_only_blocks,
    )


def test_buffer_contributors_do_not_conceal_a_step_of_the_parameters():
    updates = [
        build_update({"text": 3, "norm": 10}, ("norm",)),
        build_update({"text": 4, "norm": 20}, ("norm",)),
        build_update({"text": 5000, "norm": 30}, ("text", "norm")),
        build_update({"text": 6000}, ("text",)),
    ]

    assert count_examples_without_largest(updates) == {"text": 3, "norm": 30}
