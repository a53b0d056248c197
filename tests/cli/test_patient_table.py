"""Tables as hospitals save them give the right values, or an error that names the cause."""

import os
import subprocess
import sys

import pytest

from blockfed.cli.quality.patient_table import read_columns
from blockfed.errors import ConfigurationError


def read_ages(tmp_path, text, encoding="utf-8"):
    (path := tmp_path / "patients.csv").write_bytes(text.encode(encoding))
    return read_columns(path, ["age"], [])["age"]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("age,ward\n61,a\n,\n\n7,b\n\n", [61, None, 7]),
        ('age\r\n61\r\n""\r\n\r\n7\r\n', [61, None, None, 7]),
        ("Patients, 2026\n\nward;AGE \na;61,5\nb;NA\n", [61.5, None]),
        ("age\n61,5\n7\n", [61.5, 7]),
        pytest.param(
            ",age,exclusion\n0,61,\n1,7,age\n",
            [61, 7],
            marks=pytest.mark.xfail(strict=True, reason="that row could be the header"),
        ),
        ('age\n61\n""\n\n\n', [61, None]),
        ("age\n" + "1\n" * 12 + "12\n0\n", [1] * 12 + [12, 0]),
        pytest.param(
            "age\n1.504\n",
            [1.504],
            marks=pytest.mark.xfail(strict=True, reason="no delimiter shows the decimal separator"),
        ),
        ("ward,age\na,7.412\n", [7.412]),
        ("ward\tage\na\t7.412\nb\t7.4\n", [7.412, 7.4]),
        ("ward;age\na;245.200\nb;1.245.200\n", [245_200, 1_245_200]),
        ('ward,age\na,"1,245.5"\nb,"2,000"\nc,1 000\n', [1245.5, 2000, 1000]),
        ("age,ward\n\N{MINUS SIGN}.5,a\n1e3,a,\nage,ward\ninf,a", [-0.5, 1000, None]),
        ('age;"note, ward, shift"\n61;a\n', [61]),
        ('age\tnote\n61\t"mild" edema\n7\t"two\nlines"\n', [61, 7]),
        pytest.param(f"age;note\n61;{'a' * 200_000}\n", [61], id="long_cell"),
    ],
)
def test_numbers(tmp_path, text, expected):
    assert read_ages(tmp_path, text) == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("ward;age\na;12\nb;245.200\n", "line 3: .* decimals or thousands"),
        ('ward,age\na,"245,200"\n', "line 2: .* decimals or thousands"),
        ("ward;age\na;1,5\nb;1.5\nc;1.500\n", "line 4: .* decimals or thousands"),
        ("ward,age\na,245.200\nb,1.245.200\n", "line 2: .* decimals or thousands"),
        ('ward,age\na,"7,4"\nb,7.412\n', "line 3: .* decimals or thousands"),
        ("Sorted by:,Age,\n,,\nid,weight,age\n1,80,61\n", "lines 1 and 3 both"),
        ("Sorted by:,Age,\nid,2026,age\n1,80,61\n", "lines 1 and 2 both"),
        ("Sorted by:,Age\nage,weight\n61,80\n", "lines 1 and 2 both"),
        ("By:,Age,Date:,today\nid,weight,age,\n1,80,61,\n", "lines 1 and 2 both"),
        ("By:,Age,ascending\nid,2023,age\n1,80,61\n", "lines 1 and 2 both"),
        ("By:,Age,ascending\n2022,2023,age\n1,80,61\n", "lines 1 and 2 both"),
        ("By:,Age,ascending\nid,2023,age\n1,80,61\nid,2023,age\n", "lines 1 and 2 both"),
        ("ward,age\na,61,5\n", "line 2 has 3 fields"),
        ("ward,age\na,<5\n", "line 2: 'age' is not a number"),
        ('age\tnote\n61\t"mild\n7\t"severe\n', "line 2: invalid CSV"),
        ('age,note\n61,"mild\n7,severe\n', "line 2: invalid CSV"),
        ("id,age\n" + "a,61\n" * 10 + "Total,610\n", "line 12 has the total of 'age'"),
        ("age,Age\n1,2\n", "line 1 must name the column 'age' once"),
        ("years\n1\n", "no row has the headings 'age'"),
    ],
)
def test_error_names_the_cause(tmp_path, text, message):
    with pytest.raises(ConfigurationError, match=message):
        read_ages(tmp_path, text)


def test_only_the_named_columns_must_be_utf8(tmp_path):
    assert read_ages(tmp_path, "age;note\n61;Ödem\n", "cp1252") == [61]
    with pytest.raises(ConfigurationError, match="line 2: 'note' is not UTF-8"):
        read_columns(tmp_path / "patients.csv", [], ["note"])
    with pytest.raises(ConfigurationError, match="not UTF-8"):
        read_ages(tmp_path, "age\tnote\n61\ta\n", "utf-16")


def test_category_of_a_single_column_may_contain_a_delimiter(tmp_path):
    (path := tmp_path / "patients.csv").write_text('code\nC50;C34\n"C50,C18"\n')

    assert read_columns(path, [], ["code"]) == {"code": ["C50;C34", "C50,C18"]}


@pytest.mark.parametrize("titles", ["By:,Code,\n", "By:,Code,\nFilter:,Code,\n", "By:,,Code\n"])
def test_title_row_with_the_name_of_a_category_is_no_header(tmp_path, titles):
    (path := tmp_path / "patients.csv").write_text(f"{titles}Case,Physician,Code\n1,Abel,J18\n")

    with pytest.raises(ConfigurationError, match=r"lines 1 and \d both"):
        read_columns(path, [], ["code"])


def test_categories_may_equal_a_heading(tmp_path):
    text = ",finding,edema\n0,edema,edema\n1,edema,edema\n2,mass,no\n"
    (path := tmp_path / "patients.csv").write_text(text)

    assert read_columns(path, [], ["edema"]) == {"edema": ["edema", "edema", "no"]}


@pytest.mark.parametrize(
    "titles",
    [",,\n" * 5, "Cohort,,\n" * 5, "Physician:,Abel,\n" * 2, "Year:,2026,\nWard:,3,\nBeds:,40,\n"],
)
def test_several_titles_are_no_data(tmp_path, titles):
    rows = "Case,Physician,Code\nP1,Abel,J18\nP2,Abel,\nP3,,\n,,\n"
    (path := tmp_path / "patients.csv").write_text(f"By:,Code,\n{titles}{rows}")

    with pytest.raises(ConfigurationError, match=r"lines 1 and \d both"):
        read_columns(path, [], ["code"])


@pytest.mark.parametrize("stages", [("", "I", "II"), ("", "1", "2")])
@pytest.mark.parametrize("last_cell", ["", "2"])
def test_numeric_titles_are_no_rows_with_a_missing_value(tmp_path, stages, last_cell):
    titles = "".join(f"{x},{last_cell}\n" for x in ("Year:,2026", "Ward:,3", "Beds:,40"))
    rows = "".join(f"P{i},{1 + i % 4},{stages[i % 3]}\n" for i in range(30))
    (path := tmp_path / "patients.csv").write_text(f"By:,Stage,\n{titles}Id,Visits,Stage\n{rows}")

    with pytest.raises(ConfigurationError, match="lines 1 and 5 both"):
        read_columns(path, [], ["Stage"])


@pytest.mark.parametrize(
    "text",
    [
        "By:,Stage,\n2024,60,\n2025,70,\n2026,70,\nPatient,Visits,Stage\n1,2,\n2,3,II\n",
        "Sorted by:,Stage\nStage,T1\nI,T0\nII,T2\n",
    ],
    ids=["titles", "heading"],
)
def test_header_below_a_title_is_refused_although_it_resembles_data(tmp_path, text):
    (path := tmp_path / "patients.csv").write_text(text)

    with pytest.raises(ConfigurationError, match=r"lines 1 and \d both"):
        read_columns(path, [], ["Stage"])


def test_category_of_a_single_column_may_equal_its_heading(tmp_path):
    (path := tmp_path / "patients.csv").write_text("Smoker\nsmoker\nno\n")

    assert read_columns(path, [], ["smoker"]) == {"smoker": ["smoker", "no"]}


def test_category_is_printed_in_an_ascii_locale(tmp_path):
    (path := tmp_path / "patients.csv").write_text("code\n" + "Ödem\n" * 20, "utf-8")
    options = ["--count", "trunk=20", "--category", "code", "--dry-run"]
    command = [sys.executable, "-m", "blockfed", "site", "report-statistics", tmp_path, path]
    environment = os.environ | {"PYTHONIOENCODING": "ascii"}

    output = subprocess.check_output(command + options, env=environment, text=True)

    assert r"\xd6dem: 20" in output
