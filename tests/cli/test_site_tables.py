import re

from blockfed.cli.results.tables import print_site_results
from blockfed.model.evaluation import SiteResult


def test_sites_are_ranked_within_one_version(capsys):
    results = {
        number: [
            SiteResult(site=f"site-{index}", metric="auc", value=value, example_count=1)
            for index, value in enumerate(values)
        ]
        for number, values in enumerate([(0.6, 0.7, 0.8), (0.85, 0.9)])
    }

    print_site_results(results)

    assert re.findall(r"site-(\d)", capsys.readouterr().out) == ["0", "1", "2"]
