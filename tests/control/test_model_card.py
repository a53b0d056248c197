import json

from blockfed import Client
from blockfed.model.version import VersionRecord
from tests.control.harness import create_cluster
from tests.control.test_retention import run_rounds


def test_card_tells_equal_numbers_apart_and_counts_rounds_before_an_upgrade(tmp_path, monkeypatch):
    def get_old_record(number, timeout):
        """Below feature level 4, a manifest has no round counts."""
        record = get_record(number, timeout)
        blocks = {name: b.replace(round_count=0) for name, b in record.manifest.blocks.items()}
        manifest_json = record.manifest.replace(blocks=blocks).model_dump_json()
        return VersionRecord(manifest_json=manifest_json, ledger_json=record.ledger_json)

    with create_cluster(tmp_path, 1) as cluster, Client(cluster.enroll_site("a")) as client:
        operator, get_record = cluster.operator, cluster.operator.get_record
        for value in (1, 1.0):
            operator.change_settings({"rounds.min_contributors": 1, "hyperparameters.x": value})
            run_rounds(cluster, client, 1)
        monkeypatch.setattr(operator, "get_record", get_old_record)

        card = operator.build_model_card()

    assert [json.dumps(item.values["x"]) for item in card.hyperparameters] == ["1", "1.0"]
    assert [block.round_count for block in card.blocks.values()] == [2, 0]
