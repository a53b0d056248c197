"""Builds and runs a libFuzzer target under AddressSanitizer and UndefinedBehaviorSanitizer."""

import shutil
import subprocess
import sysconfig
from pathlib import Path

import pytest

from blockfed.codec import kernels


def run_fuzzer(target_name, inputs, directory):
    options = ["-g", "-fsanitize=fuzzer,address,undefined", "-fno-sanitize-recover=all"]
    probe = ["clang", *options, "-xc", "-", "-o", directory / "probe"]
    source = b"int LLVMFuzzerTestOneInput(void *data, long size) { return 0; }"
    if not shutil.which("clang") or subprocess.run(probe, input=source).returncode:
        pytest.skip("clang with libFuzzer is not installed")
    options += [f"-I{sysconfig.get_path('include')}", f"-I{Path(kernels.__file__).parent}"]
    target, corpus = Path(__file__).with_name(target_name), directory / "corpus"
    corpus.mkdir()
    for index, content in enumerate(inputs):
        (corpus / str(index)).write_bytes(content)
    subprocess.run(["clang", *options, target, "-o", directory / "fuzz"], check=True)
    subprocess.run(["./fuzz", corpus, "-seed=1", "-runs=2000"], check=True, cwd=directory)
