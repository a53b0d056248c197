"""Compiles variants of the C kernels, and times them in turn. See journal/fold-kernel.md.

From the repository's root, on x86-64 with GCC 12: python -m journal.alternatives.fold_variants
"""

import importlib.util
import subprocess
import sysconfig
import tempfile
from pathlib import Path

from benchmarks import kernels

SOURCE = Path("src/blockfed/codec/_native.c").read_text()
VARIANTS = {  # (old text, new text)
    "current": ("", ""),
    "no-pf": ("__builtin_prefetch(", "(void)("),
    "pf-512": ("PREFETCH_BYTES = 2048", "PREFETCH_BYTES = 512"),
    "pf-1024": ("PREFETCH_BYTES = 2048", "PREFETCH_BYTES = 1024"),
    "sse2": ("!defined(__x86_64__)", "1"),
    "avx2": ('"arch=x86-64-v4", ', ""),
    "avx512f": ("arch=x86-64-v4", "avx512f"),
    "rolled": ("#pragma GCC unroll 16", ""),
}


def compile_variant(path, old, new):
    include = sysconfig.get_paths()["include"]
    flags = ["-O3", "-ffp-contract=off", "-shared", "-fPIC", f"-I{include}", "-xc"]
    source = SOURCE.replace(old, new)
    subprocess.run(["gcc", *flags, "-", "-o", path], input=source, text=True, check=True)
    return importlib.util.module_from_spec(importlib.util.spec_from_file_location("_native", path))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        kernels.BACKENDS = {
            name: compile_variant(Path(directory, f"{name}.so"), *change)
            for name, change in VARIANTS.items()
        }
    kernels.main()
