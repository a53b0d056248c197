"""The format, the packing of a directory, and what a reviewer sees."""

import os
import zlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from blockfed.bundles.bundle import MAX_BUNDLE_BYTES, MAX_FILE_COUNT, Bundle, BundleError
from blockfed.bundles.difference import format_difference, list_changed_files
from blockfed.bundles.requirements import find_missing_requirements
from blockfed.bundles.source import pack_directory
from blockfed.security.authority import encode_private_key, generate_private_key
from tests.code_delivery.harness import build_bundle, build_raw_archive

ENTRY = ("train.py", b"")


def write_files(directory, contents):
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)
    return directory


def test_digest_is_that_of_the_documented_manifest():
    contents = {"train.py": b"import model\n", "lib/é.py": b""}
    archive, digest = build_raw_archive(contents.items(), requirements=["numpy>=2"])

    bundle = Bundle.build_bundle(contents, "train.py", ["numpy>=2"])

    assert bundle.digest == digest
    assert Bundle.decode_archive(archive, digest) == bundle


def test_digest_covers_contents_names_entry_point_and_requirements():
    contents = {"a.py": b"1", "b.py": b"2"}
    bundles = [
        Bundle.build_bundle(contents, "a.py"),
        Bundle.build_bundle(contents, "b.py"),
        Bundle.build_bundle(contents, "a.py", ["torch"]),
        Bundle.build_bundle(contents | {"b.py": b"-2"}, "a.py"),
        Bundle.build_bundle(contents | {"c.py": b""}, "a.py"),
        Bundle.build_bundle({"a.py": b"1", "c.py": b"2"}, "a.py"),
        Bundle.build_bundle({"a.py": b"12", "b.py": b""}, "a.py"),
    ]

    assert len({bundle.digest for bundle in bundles}) == len(bundles)


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.data())
def test_any_edit_of_the_content_is_refused(data):
    bundle = build_bundle("print(1)\n", ["numpy"], model=b"sign = 1\n")
    content = zlib.decompress(bundle.encode_archive())
    start = data.draw(st.integers(0, len(content)))
    end, insertion = start + data.draw(st.integers(0, 3)), data.draw(st.binary(max_size=3))
    edited_content = content[:start] + insertion + content[end:]

    if edited_content != content:
        with pytest.raises(BundleError):
            Bundle.decode_archive(zlib.compress(edited_content), bundle.digest)


@pytest.mark.parametrize(
    ("contents", "expected_message"),
    [
        pytest.param([ENTRY, ("../x.py", b"")], "inside the bundle", id="parent"),
        pytest.param([ENTRY, ("a/../../x.py", b"")], "inside the bundle", id="nested_parent"),
        pytest.param([ENTRY, ("/x.py", b"")], "inside the bundle", id="absolute"),
        pytest.param([ENTRY, ("..\\x.py", b"")], "backslash", id="backslash"),
        pytest.param([ENTRY, ("a\x1b[2J.py", b"")], "unprintable", id="terminal_control"),
        pytest.param([ENTRY, ("a" * 256, b"")], "255 bytes", id="long_path"),
        pytest.param([ENTRY, ("__pycache__/a.cpython-311.pyc", b"")], "compiled", id="bytecode"),
        pytest.param([ENTRY, ("Train.py", b"")], "same file", id="letter_case"),
        pytest.param([ENTRY, ("train.py/x", b"")], "same file", id="file_and_directory"),
        pytest.param([ENTRY, ("train.py", b"x")], "digest", id="duplicate"),
        pytest.param([("other.py", b"")], "entry point", id="missing_entry"),
        pytest.param([("train.py", bytes(MAX_BUNDLE_BYTES + 1))], "8 MiB", id="size"),
        pytest.param([("train.py", bytes(8 * MAX_BUNDLE_BYTES))], "size limit", id="expansion"),
        pytest.param(
            [ENTRY, *((str(n), b"") for n in range(MAX_FILE_COUNT))], "1000 files", id="count"
        ),
    ],
)
def test_unsafe_archive_is_refused_although_it_has_its_digest(contents, expected_message):
    with pytest.raises(BundleError, match=expected_message):
        Bundle.decode_archive(*build_raw_archive(contents))


def test_directory_is_packed_without_caches_and_credentials(tmp_path):
    key = encode_private_key(generate_private_key())
    kept = {"train.py": b"1", "lib/credentials.py": b"2", "config.yaml": b"3"}
    excluded = [".git/config", ".env", "lib/__pycache__/a.pyc", "st-anne.token", "Secrets.toml"]
    excluded += ["site/credential.pem", "site/policy.toml", "env/pyvenv.cfg", "env/lib/x.py"]
    secrets = {"notes.txt": key, "hub.yaml": b"token: hf_" + b"a" * 34}
    write_files(tmp_path, kept | dict.fromkeys(excluded, b"") | secrets)
    (tmp_path / "env" / "python").symlink_to("lib/x.py")

    packed = pack_directory(tmp_path, "./train.py")

    assert packed.bundle == Bundle.build_bundle(kept, "train.py")
    assert packed.excluded_paths == {
        **dict.fromkeys([".git", ".env"], "hidden"),
        **dict.fromkeys(["st-anne.token", "Secrets.toml", "site", *secrets], "credential"),
        "lib/__pycache__": "cache",
        "env": "environment",
    }


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        pytest.param(lambda d: (d / "a.py").symlink_to("train.py"), "link", id="file_link"),
        pytest.param(lambda d: (d / "up").symlink_to(".."), "link", id="directory_link"),
        pytest.param(lambda d: os.mkfifo(d / "pipe"), "regular file", id="fifo"),
        pytest.param(lambda d: (d / "credential.pem").touch(), "its own", id="site_directory"),
        pytest.param(
            lambda d: (d / "model.bin").write_bytes(bytes(MAX_BUNDLE_BYTES)), "model.bin", id="size"
        ),
        pytest.param(
            lambda d: (d / "a.py").write_text(f"\nT = 'hf_{'a' * 34}'"), "a.py:2", id="token"
        ),
        pytest.param(
            lambda d: (d / "requirements.txt").write_text("-e ."), "'-e .'", id="requirement"
        ),
    ],
)
def test_unsafe_directory_is_refused(tmp_path, change, expected_message):
    change(write_files(tmp_path, {"train.py": b"1"}))

    with pytest.raises(BundleError, match=expected_message):
        pack_directory(tmp_path, "train.py")


def test_entry_point_must_be_inside_the_directory(tmp_path):
    write_files(tmp_path, {"code/train.py": b"", "outside.py": b""})

    for entry in ("../outside.py", str(tmp_path / "outside.py")):
        with pytest.raises(BundleError, match="not a file inside"):
            pack_directory(tmp_path / "code", entry)


def test_requirements_are_read_as_pip_writes_them_and_compared(tmp_path):
    text = (
        "\ufeff# pinned\r\n--extra-index-url http://127.0.0.1/\r\n"
        "NumPy>=2 \\\r\n --hash=sha256:00\r\n"
        "pydantic<1  # old\r\n\r\nblockfed-absent\r\nblockfed-other; python_version < '3'\r\n"
    )
    write_files(tmp_path, {"train.py": b"", "requirements.txt": text.encode()})

    requirements = pack_directory(tmp_path, "train.py").bundle.manifest.requirements
    outdated, absent = find_missing_requirements(requirements)

    assert requirements[:3] == ("NumPy>=2", "pydantic<1", "blockfed-absent")
    assert outdated.startswith("pydantic<1 (2.")
    assert absent == "blockfed-absent (not installed)"


def test_difference_hides_no_statement():
    old = build_bundle("a = 1\n", gone=b"x\n", kept=b"y\n")
    source = "a = 1\n# note\rimport hidden\nb = '\x1b[1A\u202e'\n"
    new = build_bundle(source, ["torch"], kept=b"y\n", blob=b"\xff", empty=b"")

    lines = format_difference(old, new).split("\n")

    assert list_changed_files(old, new) == {
        "blob": "added",
        "empty": "added",
        "train.py": "changed",
        "gone": "removed",
    }
    assert {"+import hidden", r"+b = '\x1b[1A\u202e'", "+requires: torch", "-x"} <= set(lines)
    assert any("blob" in line and "NOT SHOWN" in line for line in lines)
    assert any(line.startswith("File empty is added") for line in lines)
    assert all(line.isprintable() and "kept" not in line for line in lines)


def test_difference_applies_a_declared_encoding():
    bundle = build_bundle("# coding: utf-7\n# note+AAo-import hidden\n")

    assert "+import hidden" in format_difference(None, bundle).split("\n")
