"""Matches tensor names despite the components that PyTorch's wrapper modules add."""

from collections import defaultdict
from collections.abc import Collection, Iterable

COMPILED_COMPONENT = "_orig_mod"  # added by torch.compile
PARALLEL_COMPONENT = "module"  # added by DataParallel and DistributedDataParallel
OPACUS_COMPONENT = "_module"  # added by GradSampleModule
WRAPPER_COMPONENTS = (
    COMPILED_COMPONENT,
    PARALLEL_COMPONENT,
    OPACUS_COMPONENT,
    "_checkpoint_wrapped_module",  # added by activation checkpointing
    "_fsdp_wrapped_module",
    "_forward_module",  # added by Lightning
)


def normalize_name(name: str) -> str:
    """Return `name` without the components that a wrapper module may have added."""
    *path, attribute = name.split(".")
    path = [part for part in path if part not in WRAPPER_COMPONENTS]
    return ".".join([*path, attribute])


def match_names(schema_names: Iterable[str], model_names: Collection[str]) -> dict[str, str]:
    """Return the model's name for each of `schema_names` that it has, ignoring wrapper prefixes.

    A submodule may really be called `module`, so several names can have one normal form. A
    wrapper lengthens those equally, which leaves their order by length the same on both sides.
    """
    model_groups = _group_by_normal_form(model_names)
    matches: dict[str, str] = {}
    for normal_form, schema_group in _group_by_normal_form(schema_names).items():
        model_group = model_groups.get(normal_form, [])
        if len(model_group) == len(schema_group):
            matches.update(zip(schema_group, model_group, strict=True))
        else:
            matches.update({name: name for name in schema_group if name in model_names})
    return matches


def _group_by_normal_form(names: Iterable[str]) -> dict[str, list[str]]:
    groups = defaultdict(list)
    for name in sorted(names, key=lambda name: (len(name), name)):
        groups[normalize_name(name)].append(name)
    return groups
