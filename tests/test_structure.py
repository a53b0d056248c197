"""The rules about the source's structure that no import contract can state."""

import re
from collections import Counter
from pathlib import Path

import blockfed

PACKAGE_DIRECTORY = Path(blockfed.__file__).parent
MAX_MODULE_COUNT = 30


def test_no_directory_has_too_many_modules():
    module_counts = Counter(path.parent for path in PACKAGE_DIRECTORY.rglob("*.py"))

    [(directory, module_count)] = module_counts.most_common(1)

    assert module_count <= MAX_MODULE_COUNT, f"split {directory} by job"


def test_only_the_state_package_of_the_coordinator_writes_etcd():
    write_pattern = re.compile(r"\.(write_transaction|transact|end_term)\(")
    paths = (PACKAGE_DIRECTORY / "server" / "coordinator").rglob("*.py")

    packages = {path.parent.name for path in paths if write_pattern.search(path.read_text())}

    assert packages == {"state"}
