from blockfed.cli.output import print_json
from blockfed.model.record import Record


def test_record_that_was_only_decoded_inside_another_is_printed(capsys):
    class Row(Record):
        value: int

    class Reply(Record):
        rows: list[Row]

    print_json(Reply.decode('{"rows": [{"value": 1}]}').rows)

    assert capsys.readouterr().out == '[{"value": 1}]\n'
