from tests.control.harness import create_cluster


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
