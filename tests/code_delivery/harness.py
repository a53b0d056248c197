"""Bundles, a site without servers, and `blockfed site run` as a process."""

import contextlib
import hashlib
import json
import subprocess
import zlib

import psutil

from blockfed.bundles.bundle import Bundle
from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.security.authority import CertificateAuthority
from blockfed.storage.records import write_record
from tests.support import build_command

TIMEOUT = 90
# It records its start, and whether SIGTERM ended it, in the file that its first argument names.
WAITING_SCRIPT = """
import os, signal, sys, time

def record(event):
    with open(sys.argv[1], "a") as file:
        print(event, {label!r}, os.getpid(), file=file)

def save_progress(*_):
    time.sleep(0.3)
    while os.path.exists(sys.argv[1] + ".hold"):
        time.sleep(0.05)
    record("saved")
    sys.exit(143)

signal.signal(signal.SIGTERM, save_progress)
record("started")
time.sleep(200)
"""


def build_bundle(source, requirements=(), **other_files):
    return Bundle.build_bundle(
        {"train.py": source.encode(), **other_files}, "train.py", requirements
    )


def build_waiting_bundle(label, requirements=()):
    return build_bundle(WAITING_SCRIPT.format(label=label), requirements)


def build_raw_archive(contents, entry="train.py", requirements=()):
    """Return an archive and its true digest, without any of the checks of `Bundle`."""
    files = [
        {"path": path, "size": len(content), "sha256": hashlib.sha256(content).hexdigest()}
        for path, content in sorted(contents)
    ]
    manifest = {"format_version": 1, "entry": entry, "requirements": requirements, "files": files}
    line = json.dumps(manifest, sort_keys=True, separators=(",", ":")).encode()
    body = b"".join(content for _, content in sorted(contents))
    return zlib.compress(line + b"\n" + body), hashlib.sha256(line).hexdigest()


def create_offline_site(directory, federation="offline"):
    authority = CertificateAuthority.create(directory / "authority", federation)
    authority.issue_credentials(Peer(Role.SITE, "st-anne", "0" * 16), site := directory / "site")
    replica = Address(node="replica-0", host="127.0.0.1", port=1)  # the tests replace each call
    write_record(site / CONNECTION_FILE_NAME, Connection(federation=federation, replicas=[replica]))
    return site


def trust_signer(site, signer):
    (site / "policy.new").write_text(f'trusted_code_signers = ["{signer}"]')
    (site / "policy.new").replace(site / "policy.toml")


def read_events(path):
    """Return the event and the label of each line that `WAITING_SCRIPT` has written."""
    lines = path.read_text().splitlines() if path.exists() else []
    return [line.rpartition(" ")[0] for line in lines]


def get_last_process(path):
    return psutil.Process(int(path.read_text().split()[-1]))


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


@contextlib.contextmanager
def run_site(site, *arguments):
    with (site / "run.log").open("a") as log:
        process = subprocess.Popen(build_command("site", "run", site, *arguments), stderr=log)
    try:
        yield process
    finally:
        process.terminate()
        try:
            process.wait(TIMEOUT)
        finally:
            process.kill()
