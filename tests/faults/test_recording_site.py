"""What a restarted site records about the updates in its outbox."""

from unittest import mock

import pytest

from blockfed.testing.faults.plan import Plan, RunDirectory
from blockfed.testing.faults.site import RecordingSite
from blockfed.testing.faults.workload import Trainer
from blockfed.testing.history.events import Outcome, Submit
from blockfed.testing.record import Recorder


@pytest.mark.parametrize(
    ("base", "detail"),
    [
        *((n, f"update {n} of site-0 was committed in version {n + 1}") for n in range(3)),
        (0, "update 0 is in the outbox after its outcome"),
        (7, "unexpected update with base version 7"),
    ],
)
def test_final_update_in_the_outbox_must_keep_its_outcome(tmp_path, base, detail):
    run = RunDirectory(tmp_path)
    run.write_plan(Plan())
    recorder = Recorder(run.record_directory, "site-0")
    for number in range(3):
        fields = {"actor": "site-0", "sequence": number}
        recorder.append(Submit(**fields, base_version=number, example_counts={"trunk": 10}))
        recorder.append(Outcome(**fields, version_number=number + 1))
    submission = mock.Mock(base_version=base)
    submission.wait.return_value.model_dump.return_value = {"version_number": 9}

    with mock.patch("blockfed.testing.faults.site.Client") as client_type:
        client_type.return_value.pending_submissions = [submission]
        Trainer(RecordingSite(run, "site-0")).run(is_stop_requested=lambda: True)

    assert any(detail in violation.detail for violation in run.check_record())
