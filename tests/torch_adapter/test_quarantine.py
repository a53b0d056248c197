"""Both loops train through a quarantine, whose steps never count."""

from blockfed.torch import join_continuously, join_federation
from tests.torch_adapter.step_model import (
    COUNTS,
    TIMEOUT,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)


def test_refused_steps_are_not_sent_after_the_quarantine(federation):
    model, directory = StepModel(), federation.enroll_site()

    def set_quarantined(is_quarantined):
        federation.operator.quarantine_site(directory.name, undo=not is_quarantined)

    for index, training_round in enumerate(
        join_federation(model, directory, round_count=3, timeout=TIMEOUT)
    ):
        set_quarantined(index == 1)
        train_step(model, index)
        training_round.submit(COUNTS)
        federation.cluster.close_round()
    with join_continuously(model, directory, COUNTS, steps_per_round=1, timeout=TIMEOUT) as site:
        for index in range(3, 6):
            set_quarantined(index == 4)
            train_steps(site, model, [index])
            site.wait_for_upload()
            wait_for_merge(site, federation.cluster.close_round())

    assert federation.fetch_values("common", 6) == [1, 0, 1, 1, 0, 1]
