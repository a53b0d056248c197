"""The start of a job, wherever its launcher has put it: verify the code, then execute it."""

import fcntl
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NoReturn

from blockfed.errors import EXPECTED_ERROR_STATUS, BlockfedError
from blockfed.model.record import Digest, Name, Record
from blockfed.site.code import watchdog
from blockfed.site.code.store import CodeStore
from blockfed.site.training_script import BUNDLE_DIGEST_VARIABLE
from blockfed.storage.records import read_record

SPECIFICATION_FILE_NAME = "job.json"
STOPPED_MESSAGE = "it was stopped before its launcher started it"


class JobSpecification(Record):
    site_directory: Path  # absolute
    site_name: str
    study: Name
    stop_timeout_seconds: float  # from SIGTERM to SIGKILL
    bundle_digest: Digest | None = None
    script: Path | None = None  # in place of a bundle: a trial's own file


def run_job(job_directory: str) -> NoReturn:
    """Replace this process with the entry point, which gets its arguments."""
    try:
        if not watchdog.is_job_active(job_directory):  # its directory may be gone
            raise BlockfedError(STOPPED_MESSAGE)
        specification = read_record(Path(job_directory, SPECIFICATION_FILE_NAME), JobSpecification)
        _start_stop_watcher(job_directory, specification.stop_timeout_seconds)
        entry = specification.script or _unpack_bundle(job_directory, specification)
    except (BlockfedError, OSError) as error:
        print(f"blockfed: the job does not start: {error}", file=sys.stderr)
        sys.exit(EXPECTED_ERROR_STATUS)
    environment = os.environ | {  # a launcher need not pass on the environment
        "BLOCKFED_SITE_DIRECTORY": str(specification.site_directory),
        "BLOCKFED_SITE_NAME": specification.site_name,
        "BLOCKFED_STUDY": specification.study,
        BUNDLE_DIGEST_VARIABLE: specification.bundle_digest or "",
    }
    environment.setdefault("PYTHONUNBUFFERED", "1")
    os.execve(sys.executable, [sys.executable, str(entry), *sys.argv[1:]], environment)


def _start_stop_watcher(job_directory: str, timeout: float) -> None:
    with Path(job_directory, watchdog.LOCK_FILE_NAME).open("rb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_SH)
        if not watchdog.is_job_active(job_directory):
            raise BlockfedError(STOPPED_MESSAGE)
        subprocess.Popen(
            watchdog.build_command("stop", job_directory, timeout, os.getpid()),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            pass_fds=[lock_file.fileno()],
            start_new_session=True,
        )


def _unpack_bundle(job_directory: str, specification: JobSpecification) -> Path:
    """Each process gets a new copy of what it has verified, so no earlier job's edit persists."""
    assert specification.bundle_digest
    store = CodeStore(specification.site_directory, specification.study)
    bundle = store.read_approved_bundle(specification.bundle_digest)
    directory = Path(tempfile.mkdtemp(prefix="bundle-", dir=job_directory))
    bundle.write_files(directory)
    for path in (*directory.rglob("*"), directory):  # an output here would be deleted with the job
        path.chmod(0o500 if path.is_dir() else 0o400)
    return directory / bundle.manifest.entry
