"""`profile.json` keeps every pin, whichever client writes it last."""

import threading
from dataclasses import replace
from itertools import permutations

import pytest

from blockfed import PolicyError
from blockfed.client.fetch import Profile
from blockfed.model.config import BlockConfig
from blockfed.model.layout import Layout
from blockfed.model.manifest import VersionId
from blockfed.model.schema import SchemaExtension
from blockfed.site import pinned_profile
from blockfed.site.highest_version import record_version
from blockfed.site.pinned_profile import pin_profile, read_pinned_profile
from tests.client.test_file_changes import SCHEMA


def build_profile(block_name=None, tensor_name="head.weight", is_private=False):
    extensions = ()
    if block_name:
        block = BlockConfig(name=block_name, tensors=[tensor_name], private=is_private)
        tensors = {tensor_name: SCHEMA.tensors["weight"].replace(block=block_name)}
        extensions = (SchemaExtension(version_number=1, blocks=(block,), tensors=tensors),)
    return Profile(Layout(SCHEMA, extensions), "0" * 64, ())


@pytest.mark.parametrize("block_name", ["local", "renamed"])
def test_lost_extension_stays_pinned_beside_a_new_one(tmp_path, block_name):
    pin_profile(tmp_path, build_profile("local", is_private=True))
    pin_profile(tmp_path, build_profile("second", "second.weight"))

    assert "second" in read_pinned_profile(tmp_path).layout.blocks
    with pytest.raises(PolicyError, match="'local'"):
        pin_profile(tmp_path, build_profile(block_name))


def test_slow_write_does_not_replace_a_newer_profile(tmp_path, monkeypatch):
    write_record = pinned_profile.write_record
    newer = threading.Thread(target=pin_profile, args=(tmp_path, build_profile("head")))

    def write_after_newer_client(*arguments):
        if newer.ident is None:
            newer.start()
            newer.join(0.5)
        write_record(*arguments)

    monkeypatch.setattr(pinned_profile, "write_record", write_after_newer_client)
    pin_profile(tmp_path, build_profile())
    newer.join()

    assert "head" in read_pinned_profile(tmp_path).layout.blocks


def test_client_that_does_not_fetch_keeps_the_stored_settings(tmp_path):
    pin_profile(tmp_path, build_profile())
    pin_profile(tmp_path, replace(build_profile("head"), frozen_blocks=("head",)))

    assert read_pinned_profile(tmp_path).frozen_blocks == ()


@pytest.mark.parametrize("file_names", list(permutations(["profile.json", "profile-copy.json"])))
def test_loss_of_one_file_at_a_time_removes_no_pin(tmp_path, file_names):
    pin_profile(tmp_path, build_profile())
    pin_profile(tmp_path, profile := build_profile("local", is_private=True))
    for file_name in file_names:
        (tmp_path / file_name).unlink(missing_ok=True)

        with pytest.raises(PolicyError, match="local"):
            pin_profile(tmp_path, build_profile("local"))
        pin_profile(tmp_path, profile)


def test_lost_file_is_pinned_again_with_a_warning(tmp_path, caplog):
    record_version(tmp_path, VersionId(number=1, digest="0" * 64), None)

    pin_profile(tmp_path, build_profile())

    assert "pinned without a comparison" in caplog.text
