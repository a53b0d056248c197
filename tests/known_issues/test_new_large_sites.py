import pytest

from tests.control.harness import create_cluster, submit_increment


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="docs/known-issues.md")
def test_larger_new_site_gets_no_less_weight_than_a_smaller_one(tmp_path):
    counts = {"a": 10, "b": 10, "c": 10, "smaller": 1900, "larger": 2500}
    with create_cluster(tmp_path, replica_count=1) as cluster:
        sites = {name: cluster.enroll_site(name) for name in counts}
        for names in ("abc", counts):
            for name in names:
                submit_increment(sites[name], {"trunk": counts[name]})
            number = cluster.close_round()

        updates = cluster.operator.get_record(number).ledger.updates_by_site

    if updates["larger"].weights["trunk"] < updates["smaller"].weights["trunk"]:
        pytest.fail("the limited weight follows the previous version's counts")
