"""Each rule of the mask service, on three running nodes."""

from concurrent.futures import ThreadPoolExecutor
from operator import methodcaller

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from blockfed.protocol import masks
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.mask_administration import LIST_MASK_SITES, MaskSite
from blockfed.protocol.masks import GET_MASK_LIMITS, Envelope, HoldRule
from blockfed.protocol.rpc import Call, Empty, Endpoint
from blockfed.security.envelopes import get_public_key
from blockfed.server.masks.rules import compute_weight_capacity
from blockfed.server.masks.store import PART_BYTES
from tests.masks.harness import BUFFERS, HEAD, PARAMETERS, TIMEOUT, WEIGHT_LIMIT


def assert_held(service, number, reply, section, rule):
    assert dict(reply.held)[section.id] is rule
    with pytest.raises(RequestError, match="does not release chunk"):
        service.read_sums(number, section)


def test_every_node_serves_the_sums_and_repeats_the_seal(service, number):
    envelopes = service.build_envelopes(3, sections=(PARAMETERS, HEAD)) + service.build_envelopes(1)

    reply = service.seal_round(number, envelopes)

    assert reply.released == (PARAMETERS.id, HEAD.id)
    for index in range(3):
        assert service.seal_round(number, envelopes[::-1], node_index=index) == reply
        for section, members in (PARAMETERS, envelopes), (HEAD, envelopes[:3]):
            expected = service.compute_expected_sums(members, section)
            assert service.read_sums(number, section, index) == expected


def test_hints_release_nothing_and_do_not_change_a_sum(service, number):
    envelopes = service.build_envelopes(9)
    service.prepare_masks(number, envelopes[:4])
    service.prepare_masks(number, envelopes[3:7])
    with pytest.raises(RequestError, match="is not sealed"):
        service.read_sums(number)

    service.seal_round(number, envelopes[1:8])

    for index in range(3):
        sums = service.read_sums(number, node_index=index)
        service.prepare_masks(number, envelopes)
        assert sums == service.read_sums(number, node_index=index)
        assert sums == service.compute_expected_sums(envelopes[1:8])


@pytest.mark.parametrize("members", [slice(3), slice(5), slice(1, 5)])
def test_a_round_has_one_seal(service, number, members):
    envelopes = service.build_envelopes(5)
    service.seal_round(number, envelopes[:4])

    with pytest.raises(RequestError, match="sealed with other envelopes"):
        service.seal_round(number, envelopes[members], node_index=1)


def test_one_of_several_concurrent_seals_succeeds(service, number):
    envelopes = service.build_envelopes(8)

    with ThreadPoolExecutor(6) as executor:
        futures = {
            count: executor.submit(
                service.seal_round, number, envelopes[:count], node_index=count % 3
            )
            for count in range(3, 9)
        }

    [count] = [count for count, future in futures.items() if not future.exception()]
    assert service.read_sums(number) == service.compute_expected_sums(envelopes[:count])


def test_an_earlier_round_cannot_be_sealed(service, number):
    service.seal_round(next(service.round_numbers), service.build_envelopes(1))

    with pytest.raises(RequestError, match="precedes the sealed round"):
        service.seal_round(number, service.build_envelopes(3))


@pytest.mark.parametrize(
    ("envelope_count", "changes"), [(0, {}), (3, {}), (3, {"base_number": 10**9, "site": "other"})]
)
def test_a_round_number_that_no_site_supports_is_refused(service, number, envelope_count, changes):
    with pytest.raises(RequestError, match="no valid envelope"):
        service.seal_round(10**9, service.build_envelopes(envelope_count, **changes))

    assert service.seal_round(number, service.build_envelopes(3)).released == (PARAMETERS.id,)


def test_repeating_a_seal_releases_no_further_section(service, number):
    envelopes = service.build_envelopes(3, sections=(PARAMETERS, HEAD))
    service.seal_round(number, envelopes, [HEAD.id])

    assert service.seal_round(number, envelopes).released == (HEAD.id,)
    with pytest.raises(RequestError, match="does not release chunk"):
        service.read_sums(number)


@pytest.mark.parametrize("base_number", [None, 5, 4])
def test_the_sealed_bases_of_a_site_increase(service, number, base_number):
    envelope, *others = service.build_envelopes(3)
    name = envelope.header.site
    service.seal_round(number, [envelope, *others])
    service.seal_round(next(service.round_numbers), service.build_envelopes(1))
    if base_number:
        envelope = service.build_envelope(name, base_number=base_number)

    assert service.check_envelope(service.build_envelope(name, base_number=6)) is None
    assert "was sealed with base 5" in service.check_envelope(envelope)
    number = next(service.round_numbers)
    reply = service.seal_round(number, [envelope, *service.build_envelopes(3)])
    assert_held(service, number, reply, PARAMETERS, HoldRule.INVALID_ENVELOPE)


@pytest.mark.parametrize(
    ("changes", "fault"),
    [
        ({"site": "unregistered"}, "not in the mask service's roster"),
        ({"signing_key": Ed25519PrivateKey.generate()}, "not signed with the registered key"),
        ({"service_key": get_public_key(X25519PrivateKey.generate())}, "pinned another key"),
        ({"sections": (PARAMETERS._replace(weight=WEIGHT_LIMIT + 1),)}, "above its limit"),
        ({"sections": (PARAMETERS, PARAMETERS._replace(start=20, stop=21))}, "repeated"),
        ({"sections": (BUFFERS._replace(stop=2), PARAMETERS)}, "overlapping"),
    ],
)
def test_an_invalid_envelope_holds_only_its_sections(service, number, changes, fault):
    [envelope] = service.build_envelopes(1, **changes)
    others = service.build_envelopes(3, sections=(PARAMETERS, HEAD))
    assert fault in service.check_envelope(envelope)

    reply = service.seal_round(number, [envelope, *others])

    assert fault in reply.faults[0]
    assert_held(service, number, reply, PARAMETERS, HoldRule.INVALID_ENVELOPE)
    assert service.read_sums(number, HEAD) == service.compute_expected_sums(others, HEAD)


def test_a_header_cannot_be_edited(service):
    [envelope] = service.build_envelopes(1)
    later_header = envelope.header.replace(base_number=6).model_dump_json()

    for header_json, fault in (later_header, "not signed"), ("{}", "malformed"):
        edited = Envelope(**envelope.model_dump() | {"header_json": header_json})
        assert fault in service.check_envelope(edited)


def test_a_site_cannot_sign_the_seed_of_another(service):
    own, other = service.build_envelopes(2)
    content = f"blockfed mask envelope 1\0{own.header_json}".encode()
    signing_key = service.signing_keys[own.header.site]
    signature = signing_key.sign(content + bytes.fromhex(other.encrypted_seed))
    envelope = Envelope(
        header_json=own.header_json, encrypted_seed=other.encrypted_seed, signature=signature.hex()
    )

    assert service.check_envelope(other) is None
    assert "cannot be decrypted" in service.check_envelope(envelope)


def test_a_site_counts_once(service, number):
    [name] = service.register_sites(1)
    envelopes = [service.build_envelope(name, base_number=base) for base in range(3)]

    reply = service.seal_round(number, envelopes)

    assert_held(service, number, reply, PARAMETERS, HoldRule.INVALID_ENVELOPE)


@pytest.mark.parametrize(
    ("changes", "rule"),
    [
        ({"sections": (HEAD,)}, HoldRule.TOO_FEW_CONTRIBUTORS),
        ({"sections": (BUFFERS,)}, HoldRule.TOO_FEW_CONTRIBUTORS),
        ({"min_contributors": 4}, HoldRule.TOO_FEW_CONTRIBUTORS),
        ({"sections": (PARAMETERS._replace(weight=80.1),)}, HoldRule.DOMINANT_WEIGHT),
        ({"sections": (PARAMETERS._replace(scale=1e-9),)}, HoldRule.INCONSISTENT_SECTIONS),
        ({"sections": (PARAMETERS._replace(stop=8),)}, HoldRule.INCONSISTENT_SECTIONS),
        ({"schema_digest": "1" * 64}, HoldRule.INCONSISTENT_SECTIONS),
    ],
)
def test_the_third_member_holds_the_sum(service, number, changes, rule):
    envelopes = service.build_envelopes(2, sections=(BUFFERS, PARAMETERS))

    reply = service.seal_round(number, envelopes + service.build_envelopes(1, **changes))

    assert_held(service, number, reply, PARAMETERS, rule)


def test_the_largest_allowed_share_is_released(service, number):
    largest = service.build_envelopes(1, sections=(PARAMETERS._replace(weight=80),))

    reply = service.seal_round(number, largest + service.build_envelopes(2))

    assert reply.released == (PARAMETERS.id,)


def test_two_sections_cannot_share_a_chunk(service, number):
    overlapping = HEAD._replace(start=6)
    envelopes = service.build_envelopes(3) + service.build_envelopes(3, sections=(overlapping,))

    reply = service.seal_round(number, envelopes)

    for section in PARAMETERS, overlapping:
        assert_held(service, number, reply, section, HoldRule.INCONSISTENT_SECTIONS)


def test_a_seal_may_exceed_an_etcd_value(service, number):
    sections = tuple(HEAD._replace(block=f"b{n:060}", start=n, stop=n + 1) for n in range(4096))
    envelopes = service.build_envelopes(5, sections=sections)
    assert sum(len(envelope.header_json) for envelope in envelopes) > 1.5 * PART_BYTES

    service.seal_round(number, envelopes, [section.id for section in sections])

    expected = service.compute_expected_sums(envelopes, sections[-1])
    assert service.read_sums(number, sections[-1], node_index=2) == expected


def test_removing_a_site_does_not_reset_its_base(service, number):
    [envelope] = service.build_envelopes(1)
    administrator, name = service.administrator, envelope.header.site
    [site] = [site for site in administrator.list_sites(TIMEOUT) if site.name == name]
    service.seal_round(number, [envelope])

    administrator.remove_site(name, TIMEOUT)
    assert "not in the mask service's roster" in service.check_envelope(envelope)
    administrator.add_sites([site], TIMEOUT)
    assert "was sealed with base 5" in service.check_envelope(envelope)


def set_weight_limit(service, name, limit):
    key = get_public_key(service.signing_keys[name])
    site = MaskSite(name=name, signing_key=key, weight_limit=limit)
    service.administrator.add_sites([site], TIMEOUT)


def test_lowered_limit_spares_the_bases_below_the_next_sealed_round(service):
    number = [next(service.round_numbers) for _ in range(2)][-1]
    names = service.register_sites(3)
    for limit in (5, 2):  # each envelope has the weight 10
        set_weight_limit(service, names[0], limit)

    for offset in range(2):
        envelopes = [service.build_envelope(n, base_number=number - 2 + offset) for n in names]
        assert service.seal_round(number + offset, envelopes).released == (PARAMETERS.id,)
        later_envelope = service.build_envelope(names[0], base_number=number)
        assert "above its limit of 2" in service.check_envelope(later_envelope)
    next(service.round_numbers)


@pytest.mark.parametrize("is_checked_first", [True, False])
def test_delayed_seal_of_a_discarded_round_spares_an_accepted_update(
    service, number, is_checked_first
):
    """A rollback commits version `number` while the seal of that round waits at a paused node."""
    delayed_envelopes = service.build_envelopes(3, base_number=number - 1)
    name, *other_names = service.register_sites(3)
    envelopes = [service.build_envelope(n, base_number=number) for n in (name, *other_names)]
    if is_checked_first:
        assert service.check_envelope(envelopes[0]) is None
    set_weight_limit(service, name, 5)
    if not is_checked_first:
        assert service.check_envelope(envelopes[0]) is None

    service.seal_round(number, delayed_envelopes)

    later_envelope = service.build_envelope(name, base_number=number + 1)
    assert "above its limit of 5" in service.check_envelope(later_envelope)
    assert service.seal_round(next(service.round_numbers), envelopes).released == (PARAMETERS.id,)


def test_removal_ends_the_previous_limit(service):
    (name,) = service.register_sites(1)
    set_weight_limit(service, name, 5)
    assert service.check_envelope(service.build_envelope(name)) is None

    service.administrator.remove_site(name, TIMEOUT)
    set_weight_limit(service, name, 5)

    assert "above its limit of 5" in service.check_envelope(service.build_envelope(name))


def test_the_roster_has_one_key_for_each_name(service):
    first, second = service.register_sites(2)
    key = get_public_key(service.signing_keys[first])
    site = MaskSite(name=first, signing_key=key, weight_limit=1e6)

    for name, message in (second, "with another key"), ("alias", "is registered for site"):
        with pytest.raises(RequestError, match=message):
            service.administrator.add_sites([site.replace(name=name)], TIMEOUT)
    service.administrator.add_sites([site], TIMEOUT)

    limits = service.call_node(GET_MASK_LIMITS, Empty(), node_index=2)
    assert (limits.weight_limits[first], limits.weight_capacity) == (1e6, 2**24)


def test_the_operator_cannot_administer_the_service(service, tmp_path):
    def list_sites(directory, address):
        with pytest.raises(RequestError) as error_info:
            service.send_request(
                directory, lambda n: n.call(address, LIST_MASK_SITES, Empty(), TIMEOUT), False
            )
        return error_info.value

    cluster = service.cluster
    service.register_sites(1)
    for directory, name in (
        (cluster.federation_directory, "credential.pem"),
        (cluster.mask_service_directory, "ca.pem"),
    ):
        (tmp_path / name).write_bytes((directory / name).read_bytes())

    public_error = list_sites(cluster.federation_directory, cluster.mask_nodes[0].address)
    list_sites(tmp_path, service.administrator.connection.replicas[0])

    assert public_error.code is ErrorCode.NOT_FOUND
    assert service.administrator.list_sites(TIMEOUT)


def test_a_site_reaches_no_endpoint(service):
    site, address = service.cluster.enroll_site("hospital"), service.cluster.mask_nodes[0].address
    paths = [value.path for value in vars(masks).values() if isinstance(value, Endpoint)]
    assert len(paths) == 6

    for path in paths:
        send = methodcaller("call", address, Call(path, (), Empty, Empty), Empty(), TIMEOUT)
        with pytest.raises(RequestError, match="role site may not call"):
            service.send_request(site, send)


@pytest.mark.parametrize(("site_count", "expected"), [(1, 2048), (20, 2048), (21, 4096)])
def test_the_weight_capacity_has_headroom(site_count, expected):
    site = MaskSite(name="unused", signing_key="0" * 64, weight_limit=100)

    assert compute_weight_capacity(dict.fromkeys(range(site_count), site)) == expected
