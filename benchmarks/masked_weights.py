"""How closely a released sum resembles one site's update, for weights that an operator chooses.

The deltas are independent normal values. The mask service's real rules decide each release.
"""

import secrets

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from blockfed.codec.masked import SEED_BYTES
from blockfed.model.schema import TensorKind
from blockfed.protocol.mask_administration import MaskSite, ReleaseRules
from blockfed.protocol.masks import EnvelopeHeader, MaskedSection, SealRequest
from blockfed.security.envelopes import build_envelope, get_public_key
from blockfed.server.masks.rules import Roster, Seal, build_seal
from blockfed.server.masks.seeds import SeedDecryptor
from blockfed.site.privacy.policy import SitePolicy

VALUE_COUNT = 100_000
SECTION = MaskedSection("trunk", TensorKind.PARAMETER, start=0, stop=1, scale=1e-6, weight=1)


def list_extreme_weights(site_count: int, policy: SitePolicy) -> tuple[list[float], list[float]]:
    """Return the most revealing weights that `policy` allows, for equal counts and one colluder."""
    min_weight, max_weight = policy.compute_weight_range(1)
    return [max_weight] + [min_weight] * (site_count - 2), [max_weight]


# The weights of the honest sites, of which the first is the subject, and those of colluding sites.
CASES: dict[str, tuple[list[float], list[float]]] = {
    "400 equal sites": ([1] * 400, []),
    "14 equal sites": ([1] * 14, []),
    "3 equal sites": ([1] * 3, []),
    "3 sites, one with 79%": ([79, 10.5, 10.5], []),
    "400 sites, one with 79%": ([79] + [21 / 399] * 399, []),
    "14 sites, one colluding, 12 with no weight": ([1] + [1e-9] * 12, [1]),
} | {
    f"{site_count} sites, one colluding, max_weight_factor = {factor}": list_extreme_weights(
        site_count, SitePolicy(max_weight_factor=factor)
    )
    for factor in (1, 2, 10)
    for site_count in (400, 14, 3)
}


def is_sum_released(weights: list[float]) -> bool:
    decryptor, roster, envelopes = SeedDecryptor(X25519PrivateKey.generate()), {}, []
    for index, weight in enumerate(weights):
        name, key = f"site-{index}", Ed25519PrivateKey.generate()
        roster[name] = MaskSite(name=name, signing_key=get_public_key(key), weight_limit=100)
        header = EnvelopeHeader(
            service_key=decryptor.public_key,
            site=name,
            schema_digest="0" * 64,
            base_number=0,
            min_contributors=len(weights),
            weight_capacity=2**16,
            sections=(SECTION._replace(weight=weight),),
        )
        envelopes.append(build_envelope(header, secrets.token_bytes(SEED_BYTES), key))
    request = SealRequest(round_number=1, envelopes=tuple(envelopes), sections=(SECTION.id,))
    return bool(
        build_seal(request, ReleaseRules(), Roster(roster), Seal(), decryptor).reply.released
    )


def main() -> None:
    generator = np.random.default_rng(0)
    for name, (weights, colluding_weights) in CASES.items():
        deltas = generator.standard_normal((len(weights), VALUE_COUNT))
        correlation = np.corrcoef(np.array(weights) @ deltas, deltas[0])[0, 1]
        is_released = is_sum_released(weights + colluding_weights)
        print(f"{name}: {is_released=}, {correlation=:.4f}")


if __name__ == "__main__":
    main()
