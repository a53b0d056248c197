import pytest

from tests.studies.harness import TwoStudies


@pytest.fixture(scope="module")
def studies(tmp_path_factory):
    with TwoStudies(tmp_path_factory.mktemp("studies")) as studies:
        yield studies
