import pytest

from blockfed.errors import ConfigurationError
from blockfed.operator.roster import RosterEntry, parse_roster, read_roster

MODALITIES = ["report", "xray"]
HEADER = "name,modalities,weight_multiplier\n"
EXPECTED_ENTRIES = [
    RosterEntry(name="st-anne", modalities=("report", "xray"), weight_multiplier=1.5),
    RosterEntry(name="007", modalities=("report",)),
]


@pytest.mark.parametrize(
    "text",
    [
        pytest.param(f"{HEADER}st-anne,report xray,1.5\n007,report,", id="clean"),
        pytest.param(f'\ufeff{HEADER}st-anne,"xray, report",1.5\r\n007,report\r\n', id="excel"),
        pytest.param(f"{HEADER}st-anne,report;xray,1.5\r'007,report,1\r", id="carriage_returns"),
        pytest.param(f'{HEADER}st-anne,"report\nxray",1.5\n007,report,1', id="multiline_cell"),
        pytest.param(
            "sep=;\nSite;Modalities;Weight\nst-anne;Report, XRAY;1,5\n007;report;1,0",
            id="semicolons_and_decimal_comma",
        ),
        pytest.param(
            "Hospitals, 2027\t\t\n\nmodalities\tCity\tWeight multiplier\t Site name \n\t\t\t\n"
            "report+xray\tLyon\t1.5\t st-anne\nreport\t\t\t007\t\t\n\n",
            id="title_and_other_columns",
        ),
    ],
)
def test_saved_forms_give_the_same_entries(tmp_path, text):
    (tmp_path / "roster.csv").write_bytes(text.encode())

    assert read_roster(tmp_path / "roster.csv", MODALITIES) == EXPECTED_ENTRIES


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("a,report", "no row has the headings"),
        (HEADER, "no site below the header"),
        (f"{HEADER}a,report,xray,1", "line 2: 4 cells under 3 headings"),
        (f"{HEADER}a,report,xray", "line 2: weight_multiplier.*'xray'"),
        (f"{HEADER}a,report\nA,xray", "line 3: site 'A' is listed twice"),
        (f"{HEADER}a,,1", "'a' has no modality"),
        (f"{HEADER}a,mri", "unknown modality 'mri'"),
        (f'{HEADER}a,xray,"1,000"', "decimals or thousands"),
        ("name;modalities;weight\na;xray;1.200", "write it as 1.2000 or as 1200"),
        (f"{HEADER}a,xray,0", "weight_multiplier"),
        (f'{HEADER}a,"xray\nb,xray', "invalid CSV"),
        ("name,modalities,weight multipler\na,xray,2", "is it `weight_multiplier`"),
        ("name,modalities,Weight (x)\na,xray,2", "is it `weight_multiplier`"),
        ("site,name,modalities\na,b,xray", "'site' and 'name' are both name"),
    ],
)
def test_ambiguous_roster_names_the_cause(text, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        parse_roster(text, MODALITIES)


@pytest.mark.parametrize(
    "name", ["../a", "a/b", ".", "-a", "=1+1", "@a", "<b>", "a\nb", "a\x1b[0m", "St Anne", "a" * 65]
)
def test_name_that_a_path_log_or_spreadsheet_would_interpret_is_refused(name):
    with pytest.raises(ConfigurationError, match="is not 1 to 64 ASCII letters") as error:
        parse_roster(f'{HEADER}"{name}",xray', MODALITIES)

    assert str(error.value).isprintable()


def test_other_encoding_names_the_remedy(tmp_path):
    (tmp_path / "roster.csv").write_text(f"{HEADER}a,xray", "utf-16")

    with pytest.raises(ConfigurationError, match="save it as CSV UTF-8"):
        read_roster(tmp_path / "roster.csv", MODALITIES)


@pytest.mark.parametrize("heading", ["Read only?", "Read-only (yes/no)"])
def test_near_miss_of_read_only_is_an_error(heading):
    with pytest.raises(ConfigurationError, match="is it `read_only`"):
        parse_roster(f"name,modalities,{heading}\nlab,xray,yes", MODALITIES)


def test_exported_list_does_not_invite_a_revoked_site():
    text = "name,state,modalities,is_read_only\nthief,revoked,xray,no\nlab,enrolled,xray,yes"

    expected = RosterEntry(name="lab", modalities=("xray",), is_read_only=True)
    assert parse_roster(text, MODALITIES) == [expected]
