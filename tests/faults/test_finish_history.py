"""The history checker's rules for a finished study."""

from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.events import OPERATOR, Accept, Finish
from tests.faults.test_history_checker import ModelServer


def finish_study(server):
    server.run_round()
    server.record_event(Finish(actor=OPERATOR, number=server.latest))


def list_promises(server):
    return {violation.promise for violation in server.list_violations()}


def test_refusal_and_resumption_are_no_violation():
    finish_study(server := ModelServer())
    server.refuse_update(server.submit_update(0), RefusalReason.STUDY_FINISHED)
    server.commit_version([])
    server.run_round()

    assert not list_promises(server)


def test_refusal_after_the_resumption_is_unjustified():
    finish_study(server := ModelServer())
    server.commit_version([])
    server.refuse_update(server.submit_update(0), RefusalReason.STUDY_FINISHED)

    assert list_promises(server) == {"P7"}


def test_finished_study_counts_no_update():
    finish_study(server := ModelServer())
    server.run_round()

    assert list_promises(server) == {"finish"}


def test_accepted_update_does_not_wait_for_a_resumption():
    update = (server := ModelServer()).submit_update(6)
    server.record_event(Accept(actor=update.actor, sequence=update.sequence))
    finish_study(server)
    server.commit_version([])
    server.commit_version([update])

    assert list_promises(server) == {"finish"}
