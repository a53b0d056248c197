"""Reads a roster: a CSV table of sites, as spreadsheets save it."""

import re
from collections.abc import Container, Iterable, Sequence
from pathlib import Path

from pydantic import ValidationError

from blockfed.errors import ConfigurationError
from blockfed.model.capacity import MAX_SITE_COUNT
from blockfed.model.record import Name, Record, describe_validation_error
from blockfed.protocol.membership import SiteRecord, SiteState, WeightMultiplier
from blockfed.storage.csv_tables import find_table, parse_number

MAX_ROSTER_BYTES = 16 << 20
MAX_COLUMN_COUNT = 1000
FIELDS_BY_HEADING = {
    "name": "name",
    "site": "name",
    "sitename": "name",
    "modalities": "modalities",
    "modality": "modalities",
    "weightmultiplier": "weight_multiplier",
    "multiplier": "weight_multiplier",
    "weight": "weight_multiplier",
    "readonly": "is_read_only",
    "isreadonly": "is_read_only",
}
BOOLEANS = {"yes": True, "true": True, "1": True, "no": False, "false": False, "0": False}
NAME_RULE = "1 to 64 ASCII letters, digits, '.', '_' or '-', starting with a letter or a digit"


class RosterEntry(Record):
    name: Name
    modalities: tuple[str, ...] = ()
    weight_multiplier: WeightMultiplier = 1
    is_read_only: bool = False


def convert_record(site: SiteRecord) -> RosterEntry:
    return RosterEntry(**site.model_dump(include=set(RosterEntry.model_fields)))


def read_roster(
    path: Path,
    known_modalities: Sequence[str],
    site_names: Iterable[str] = (),
    names_without_modality: Container[str] = (),
) -> list[RosterEntry]:
    try:
        if path.stat().st_size > MAX_ROSTER_BYTES:
            raise ConfigurationError(f"a roster has at most {MAX_ROSTER_BYTES} bytes")
        text = path.read_text("utf-8-sig")
        return parse_roster(text, known_modalities, site_names, names_without_modality)
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 ({error}); save it as CSV UTF-8") from None
    except (ConfigurationError, OSError) as error:
        raise ConfigurationError(f"{path}: {error}") from None


def parse_roster(
    text: str,
    known_modalities: Sequence[str],
    site_names: Iterable[str] = (),
    names_without_modality: Container[str] = (),
) -> list[RosterEntry]:
    """Return one entry for each row below the header, unless its `state` is `revoked`.

    Other columns are ignored. `site_names` are the federation's existing sites, and
    `names_without_modality` those of them whose rows need no modality.
    """
    spellings = {name.lower(): name for name in site_names}
    delimiter, _, header, rows = find_table(text, _is_header, "`name` and `modalities`")
    column_indexes = _index_columns(header)
    state_indexes = [i for i, cell in enumerate(header) if _normalize_heading(cell) == "state"]
    entries: dict[str, RosterEntry] = {}  # by lowercase name
    for line_number, cells in rows:
        if not any(cells) or cells == header:
            continue
        try:
            if any(cells[len(header) :]):
                detail = f"{len(cells)} cells under {len(header)} headings"
                raise ConfigurationError(f"{detail}; quote a cell that contains the separator")
            cells += [""] * (len(header) - len(cells))
            if any(cells[index].lower() == SiteState.REVOKED for index in state_indexes):
                continue
            values = {field: cells[index] for field, index in column_indexes.items()}
            entry = _parse_row(values, delimiter, known_modalities)
            if known_modalities and not (entry.modalities or entry.name in names_without_modality):
                raise ConfigurationError(f"the row of {entry.name!r} has no modality")
            if entries.setdefault(entry.name.lower(), entry) is not entry:
                raise ConfigurationError(f"site {entry.name!r} is listed twice")
            check_letter_case(entry.name, spellings)
            if len(entries) > MAX_SITE_COUNT:
                raise ConfigurationError(f"a roster has at most {MAX_SITE_COUNT} sites")
        except ConfigurationError as error:
            raise ConfigurationError(f"line {line_number}: {error}") from None
    if not entries:
        raise ConfigurationError("there is no site below the header")
    return list(entries.values())


def check_letter_case(name: str, spellings: dict[str, str]) -> None:
    """Add `name` to `spellings`, which has each site's name by its lowercase form, or raise."""
    if (other := spellings.setdefault(name.lower(), name)) != name:
        raise ConfigurationError(f"site {name!r} differs from site {other!r} only in letter case")


def build_entry(name: str, modalities: Sequence[str], weight_multiplier: object) -> RosterEntry:
    values = {"name": name, "modalities": modalities, "weight_multiplier": weight_multiplier}
    try:
        return RosterEntry.model_validate(values)
    except ValidationError as error:
        if error.errors()[0]["loc"] == ("name",):
            raise ConfigurationError(f"site name {name!r:.100} is not {NAME_RULE}") from None
        raise ConfigurationError(describe_validation_error(error)) from None


def parse_modalities(text: str, known_modalities: Sequence[str]) -> tuple[str, ...]:
    """Split a list such as `Report, xray`, and return the federation's spellings, sorted."""
    names = set()
    for word in re.findall(r"[^\s,;|/+]+", text):
        matches = [name for name in known_modalities if name.lower() == word.lower()]
        if word not in matches and len(matches) != 1:
            detail = f"unknown modality {word!r:.100}; the model has {list(known_modalities)}"
            raise ConfigurationError(detail)
        names.add(word if word in matches else matches[0])
    return tuple(sorted(names))


def _parse_row(
    values: dict[str, str], delimiter: str, known_modalities: Sequence[str]
) -> RosterEntry:
    modalities = parse_modalities(values["modalities"], known_modalities)
    multiplier = values.get("weight_multiplier") or "1"
    if len(numbers := set(parse_number(multiplier, delimiter).values())) > 1:
        raise ConfigurationError(
            f"weight_multiplier {multiplier!r} may have decimals or thousands; write it as "
            f"{multiplier}0 or as {re.sub('[,.]', '', multiplier)}"
        )
    name = values["name"].removeprefix("'")  # marks a name such as 007 as text in a spreadsheet
    is_read_only = BOOLEANS.get((values.get("is_read_only") or "no").lower())
    if is_read_only is None:
        raise ConfigurationError(f"read_only is {values['is_read_only']!r:.100}, not yes or no")
    entry = build_entry(name, modalities, next(iter(numbers), multiplier))
    return entry.replace(is_read_only=is_read_only)


def _is_header(cells: list[str]) -> bool:
    return {"name", "modalities"} <= {FIELDS_BY_HEADING.get(_normalize_heading(c)) for c in cells}


def _index_columns(header: list[str]) -> dict[str, int]:
    if len(header) > MAX_COLUMN_COUNT:
        raise ConfigurationError(f"a roster has at most {MAX_COLUMN_COUNT} columns")
    indexes: dict[str, int] = {}
    for index, heading in enumerate(header):
        if field := FIELDS_BY_HEADING.get(_normalize_heading(heading)):
            if indexes.setdefault(field, index) != index:
                other = header[indexes[field]]
                raise ConfigurationError(f"the headings {other!r} and {heading!r} are both {field}")
        elif re.search("weig|wieg|multip", heading.lower()):
            # Ignoring this column would silently give every site the default weight.
            raise ConfigurationError(f"unknown heading {heading!r}; is it `weight_multiplier`?")
        elif "readonly" in _normalize_heading(heading):  # likewise, every site could train
            raise ConfigurationError(f"unknown heading {heading!r}; is it `read_only`?")
    return indexes


def _normalize_heading(heading: str) -> str:
    return re.sub(r"[\s_-]", "", heading.lower())
