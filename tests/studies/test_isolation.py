"""A site or a named operator of one study gets nothing from any kind of node of another."""

import importlib
import json
import pkgutil

import pytest

from blockfed import BlockfedError, Client, Operator, protocol
from blockfed.client.session import Session
from blockfed.model.operator_access import SESSION_PATHS
from blockfed.protocol import evaluation, leases, membership, sites
from blockfed.protocol.code.endpoints import POLL_CODE, CodePoll
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.regions import GET_REGIONS
from blockfed.protocol.relay import RELAY, RelayRequest
from blockfed.protocol.rounds import GET_ROUND
from blockfed.protocol.rpc import Call, Empty, Role
from blockfed.protocol.statistics import REPORT_STATISTICS, StatisticsReport
from blockfed.protocol.studies.catalog import INVITE_SITES
from blockfed.protocol.study import REPORT_ERROR, ErrorReport
from tests.cluster.federation import TIMEOUT
from tests.studies.harness import allow_studies
from tests.support import run_blockfed, wait_until

OTHER_STUDY = {"default": "lung", "lung": "default"}


@pytest.fixture(params=OTHER_STUDY)
def target(studies, request):
    """The operator of the study that must refuse."""
    return studies.lung if request.param == "lung" else studies.cluster.operator


def enroll_site(studies, study):
    if study == "lung":
        return studies.add_site(is_in_default=False)
    return allow_studies(studies.enroll_site(["xray"]))


def add_operator(studies, study, directory):
    name = f"person-{len(studies.cluster.operator.list_operators())}"
    studies.run_command("operator", "add", name, directory, "--role=operator", "--study", study)
    return directory


def list_nodes(operator):
    wait_until(lambda: len(operator.get_status(TIMEOUT).workers) == 2, TIMEOUT)
    workers = operator.get_status(TIMEOUT).workers
    return [*operator.list_replicas(TIMEOUT), *(worker.address for worker in workers)]


def list_calls(role):
    modules = pkgutil.walk_packages(protocol.__path__, f"{protocol.__name__}.")
    values = (x for item in modules for x in vars(importlib.import_module(item.name)).values())
    return list({x.path: x for x in values if isinstance(x, Call) and role in x.roles}.values())


def call_node(session, address, endpoint, request):
    """Return the error, or None after a reply."""
    try:
        session.run_coroutine(session._network.call(address, endpoint, request, 30), TIMEOUT)
    except RequestError as error:
        return error
    return None


def read_chunk(session, address, operator):
    """Return the error, or None if the node serves the caller."""
    request = sites.ChunkRequest(digests=(min(operator.get_record(0, TIMEOUT).chunk_digests),))

    async def read_header():
        async with session._network.download(address, sites.READ_CHUNKS, request, 30) as frames:
            await frames.read_header()

    try:
        session.run_coroutine(read_header(), TIMEOUT)
    except RequestError as error:
        return error
    return None


def build_site_requests(version):
    declaration = sites.Declaration(update_id="0" * 32, base=version, example_counts={"fusion": 9})
    report = evaluation.EvaluationRequest(
        version=version, metrics={"auc": 0.5}, example_counts={"auc": 9}
    )
    return [
        (sites.GET_PROFILE, Empty()),
        (sites.GET_VERSION, sites.VersionRequest()),
        (sites.GET_VERSION_NAMES, Empty()),
        (sites.GET_MASKING_PARAMETERS, Empty()),
        (sites.SUBMIT_UPDATE, sites.SubmitRequest(declaration=declaration)),
        (sites.FIND_UPDATE, sites.UpdateLookup(base_number=0)),
        (evaluation.REPORT_EVALUATION, report),
        (leases.SET_LEASE, leases.SET_LEASE.request_type(lease_id="0" * 32, numbers=(0,))),
        (membership.GET_REQUIREMENTS, Empty()),
        (GET_REGIONS, Empty()),
        (POLL_CODE, CodePoll()),
        (GET_ROUND, Empty()),
        (REPORT_STATISTICS, StatisticsReport(example_counts={}, features={})),
        (REPORT_ERROR, ErrorReport(error_class="ValueError")),
    ]


def test_chunks_are_read_only_by_the_studys_own_sites(studies, target):
    member = enroll_site(studies, target.study_name)
    outsider = enroll_site(studies, OTHER_STUDY[target.study_name])

    with Session(member) as invited, Session(outsider) as uninvited:
        for address in list_nodes(target):
            wait_until(lambda a=address: read_chunk(invited, a, target) is None, TIMEOUT)
            assert "no registration" in read_chunk(uninvited, address, target).detail


def test_leader_refuses_each_call_of_another_studys_site(studies, target):
    status, replicas = target.get_status(TIMEOUT), target.list_replicas(TIMEOUT)
    leader = next(address for address in replicas if address.node == status.leader)
    follower = next(address for address in replicas if address != leader)

    for endpoint, request in build_site_requests(status.latest):
        relayed = RelayRequest(path=endpoint.path, message_json=request.model_dump_json())
        with Session(enroll_site(studies, OTHER_STUDY[target.study_name])) as session:
            errors = [
                call_node(session, leader, endpoint, request),
                call_node(session, follower, RELAY, relayed),
            ]
        for error in errors:
            assert error.code is ErrorCode.FORBIDDEN, endpoint.path
            assert f"not invited to study '{target.study_name}'" in error.detail


def test_worker_refuses_each_call_of_another_studys_site(studies, target):
    with Session(enroll_site(studies, OTHER_STUDY[target.study_name])) as session:
        errors = [
            call_node(session, list_nodes(target)[-1], x, Empty()) for x in list_calls("site")
        ]

    served = [error for error in errors if error is None or error.code is not ErrorCode.NOT_FOUND]
    assert served
    assert all(error and "no registration" in error.detail for error in served)


def test_site_cannot_invite_itself(studies):
    with Session(enroll_site(studies, "default")) as session:
        for address in studies.lung.list_replicas(TIMEOUT):
            assert call_node(session, address, INVITE_SITES, Empty()).code is ErrorCode.FORBIDDEN


def test_client_can_neither_open_nor_detect_another_study(studies, target):
    directory = enroll_site(studies, OTHER_STUDY[target.study_name])
    (directory / "policy.toml").write_text('allowed_studies = ["default", "lung", "absent"]')

    for name in (target.study_name, "absent"):
        with Client(directory, study=name) as client, pytest.raises(BlockfedError, match="invited"):
            client.fetch_version(timeout=TIMEOUT)


def test_every_node_refuses_an_operator_of_another_study(studies, target, tmp_path):
    own_study = OTHER_STUDY[target.study_name]
    directory = add_operator(studies, own_study, tmp_path / "person")
    endpoints = [x for x in list_calls(Role.OPERATOR) if x.path not in SESSION_PATHS]

    with Session(directory) as session:
        for address in list_nodes(target):
            codes = {call_node(session, address, x, Empty()).code for x in endpoints}
            assert ErrorCode.FORBIDDEN in codes <= {ErrorCode.FORBIDDEN, ErrorCode.NOT_FOUND}
            assert "limited to the studies" in read_chunk(session, address, target).detail

    listing = run_blockfed("study", "list", "--json", "-d", directory, check=True).stdout
    assert [row["name"] for row in json.loads(listing)] == [own_study]
    with Operator(directory, study=target.study_name) as other, pytest.raises(BlockfedError):
        other.get_status(TIMEOUT)
    with Operator(directory, study=own_study) as own:
        number = own.close_round(TIMEOUT)
        assert own.export_version(tmp_path / "own.safetensors", timeout=TIMEOUT) == number


def test_revocation_of_an_operator_reaches_each_node_of_its_study(studies, tmp_path):
    directory = add_operator(studies, "lung", tmp_path / "person")

    with Session(directory) as session:
        nodes = list_nodes(studies.lung)
        wait_until(lambda: not any(read_chunk(session, x, studies.lung) for x in nodes), TIMEOUT)
        studies.cluster.operator.revoke_operator(session._network.credentials.peer.name, TIMEOUT)

        for address in nodes:
            wait_until(lambda a=address: "revoked" in str(read_chunk(session, a, studies.lung)))


def test_revocation_cannot_be_sent_to_one_study_alone(studies):
    request = membership.SiteName(name=studies.add_site().name)

    with pytest.raises(RequestError) as error:
        studies.lung.call(membership.REVOKE_SITE, request, TIMEOUT)

    assert error.value.code is ErrorCode.NOT_FOUND


def test_operator_of_the_default_study_neither_sees_nor_adds_another_studys_site(studies, tmp_path):
    name = enroll_site(studies, "lung").name
    change = membership.SiteChange(name=name, is_enrollment_only=False)

    with Operator(add_operator(studies, "default", tmp_path / "person")) as operator:
        assert name not in {site.name for site in operator.get_registry(TIMEOUT).sites}
        with pytest.raises(RequestError, match="there is no site"):
            operator.call(membership.UPDATE_SITE, change, TIMEOUT)

    assert name in {site.name for site in studies.cluster.operator.get_registry(TIMEOUT).sites}
