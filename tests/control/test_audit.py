from types import SimpleNamespace

from blockfed.model.codec import Encoding
from blockfed.model.ledger import BlockHealth, HoldReason, Ledger
from blockfed.operator.audit import list_contributions
from tests.control.harness import create_cluster
from tests.coordinator.test_guard import create_update


def test_actions_survive_a_leader_change_and_reach_exactly_one_ledger(tmp_path):
    with create_cluster(tmp_path) as cluster:
        cluster.enroll_site("first")
        cluster.close_round()
        cluster.enroll_site("second")
        cluster.get_leader().kill()
        cluster.close_round()
        cluster.operator.roll_back(1, timeout=60)
        ledgers = [cluster.operator.get_record(number).ledger for number in (1, 2, 3)]

    assert [[(a.sequence, a.command) for a in ledger.actions] for ledger in ledgers] == [
        [(0, "site add"), (1, "round close")],
        [(2, "site add"), (3, "round close")],
        [(4, "version rollback")],
    ]


def test_contributions_include_a_masked_block_of_constants_which_has_no_weight():
    update = create_update("site").replace(encoding=Encoding.MASKED)
    health = BlockHealth(contributor_count=1, hold_reason=HoldReason.TOO_FEW_CONTRIBUTORS)
    ledger = Ledger(updates=(update,), blocks={"encoder": health})
    record = SimpleNamespace(ledger=ledger, manifest=SimpleNamespace(number=1))

    assert [(row.block, row.share) for row in list_contributions(record)] == [("encoder", 0)]
