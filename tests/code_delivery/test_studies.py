"""`site run` in a further study."""

import shlex

from tests.code_delivery.harness import TIMEOUT, build_bundle, read_events, run_site
from tests.studies.harness import TwoStudies
from tests.support import run_blockfed, wait_until

# Its first start fails.
SCRIPT = """
import os, sys, time
from blockfed import Client

with Client(os.environ["BLOCKFED_SITE_DIRECTORY"]) as client, open(sys.argv[1], "a") as file:
    is_first = file.tell() == 0
    print("started", client.study_name, os.getpid(), file=file)
sys.exit(1) if is_first else time.sleep(200)
"""


def test_approval_job_and_errors_belong_to_one_study(tmp_path):
    bundle, events_path = build_bundle(SCRIPT), tmp_path / "events"
    with TwoStudies(tmp_path) as studies:
        site = studies.add_site()
        studies.lung.publish_code(bundle, timeout=TIMEOUT)
        assert not studies.cluster.operator.list_code(TIMEOUT).bundles
        assert run_blockfed("site", "code", "approve", site, bundle.digest).returncode == 0

        with run_site(site, "--study=lung", "--", events_path):
            wait_until(lambda: "awaits approval" in (site / "run.log").read_text(), TIMEOUT)
            review = run_blockfed("site", "code", "show", site, "--study=lung").stdout
            assert run_blockfed(*shlex.split(review.splitlines()[-1])[1:]).returncode == 0
            wait_until(lambda: read_events(events_path) == ["started lung"] * 2, TIMEOUT)

            assert list(studies.lung.get_status(TIMEOUT).site_errors) == [site.name]
            assert not studies.cluster.operator.get_status(TIMEOUT).site_errors
            (site / "policy.toml").write_text('allowed_studies = ["default"]')
            wait_until(lambda: "the job has stopped" in (site / "run.log").read_text(), TIMEOUT)
