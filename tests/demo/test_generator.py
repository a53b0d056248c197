from collections import Counter

import numpy as np

from blockfed.demo.generator import assign_modalities, generate_sites


def test_assign_modalities_gives_the_consortium_mix_and_no_site_all_five():
    modalities_by_site = assign_modalities(np.random.default_rng(0), 400)

    site_counts = Counter(name for names in modalities_by_site for name in names)
    assert site_counts == {"report": 400, "xray": 300, "ecg": 140, "mri": 60, "pathology": 14}
    assert max(map(len, modalities_by_site)) == 4


def test_generate_sites_gives_uneven_sizes_and_skewed_labels():
    examples = [site.training_examples for site in generate_sites(seed=0, site_count=40)]

    example_counts = [len(site_examples) for site_examples in examples]
    prevalences = [e.labels["report"].mean() for e in examples if len(e) >= 200]
    assert max(example_counts) > 10 * min(example_counts)
    assert max(prevalences) - min(prevalences) > 0.3


def test_generate_sites_depends_only_on_the_seed():
    first, repeated, other = (
        generate_sites(seed, site_count=20)[0].test_examples.inputs["report"] for seed in (0, 0, 1)
    )

    assert np.array_equal(first, repeated)
    assert not np.array_equal(first, other)
