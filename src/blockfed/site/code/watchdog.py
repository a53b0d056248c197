"""Two small processes that end a job. This file runs as a script, with only the standard library.

A job may run while the file `active` exists in its directory. A signal to the launcher would not
do, because `sbatch --wait` passes none to its job, which may also wait in a queue.

- The stop watcher is a child of each process that runs the entry point, on any machine. It holds a
  shared lock of the file `lock`, which was taken before the first look at `active`. So whoever has
  removed `active` and then gets the exclusive lock knows that no such process runs, or ever will.
- The owner watcher is beside the process that started the job, and ends the job if that one dies.
"""

import contextlib
import errno
import fcntl
import os
import signal
import sys
import time

ACTIVE_FILE_NAME = "active"
LOCK_FILE_NAME = "lock"
JOB_ID_VARIABLE = "BLOCKFED_JOB_ID"
POLL_SECONDS = 0.1
IGNORED_SIGNALS = (signal.SIGHUP, signal.SIGINT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2)


def build_command(*arguments: object) -> list[str]:
    return [sys.executable, "-I", "-S", __file__, *map(str, arguments)]


def is_job_active(job_directory: str) -> bool:
    try:
        open(os.path.join(job_directory, ACTIVE_FILE_NAME)).close()  # NFS caches `stat`
    except OSError as error:
        return error.errno not in (errno.ENOENT, errno.ESTALE)
    return True


def deactivate_job(job_directory: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.unlink(os.path.join(job_directory, ACTIVE_FILE_NAME))


def has_running_process(job_directory: str) -> bool:
    """Return whether a stop watcher holds the lock."""
    try:
        with open(os.path.join(job_directory, LOCK_FILE_NAME), "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except FileNotFoundError:
        return False
    except (BlockingIOError, PermissionError):  # SMB reports the latter
        return True
    return False


def watch_stop_request(job_directory: str, timeout: float, process_id: int) -> None:
    """Send SIGTERM to the parent once the job is inactive, and SIGKILL `timeout` seconds later."""
    kill_at = None
    while os.getppid() == process_id:
        if kill_at is None and not is_job_active(job_directory):
            kill_at = time.monotonic() + timeout
            os.kill(process_id, signal.SIGTERM)
        elif kill_at is not None and time.monotonic() > kill_at:
            os.kill(process_id, signal.SIGKILL)
        time.sleep(POLL_SECONDS)


def watch_owner(job_directory: str, timeout: float) -> None:
    """Kill this process group and each process with the job's ID, once the input has ended.

    The owner writes a line if it has already waited. Otherwise the job can still save its progress.
    """
    deadline = time.monotonic() if sys.stdin.readline() else time.monotonic() + timeout
    with contextlib.suppress(OSError):
        deactivate_job(job_directory)
        while time.monotonic() < deadline and has_running_process(job_directory):
            time.sleep(POLL_SECONDS)
    entry = f"{JOB_ID_VARIABLE}={os.path.basename(job_directory)}".encode()
    for name in filter(str.isdigit, os.listdir("/proc") if os.path.isdir("/proc") else ()):
        with contextlib.suppress(OSError), open(f"/proc/{name}/environ", "rb") as file:
            if entry in file.read().split(b"\0"):  # such as a rank of torchrun, in its own session
                os.kill(int(name), signal.SIGKILL)
    os.killpg(0, signal.SIGKILL)


if __name__ == "__main__":
    for number in (*IGNORED_SIGNALS, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU):
        signal.signal(number, signal.SIG_IGN)
    if sys.argv[1] == "stop":
        watch_stop_request(sys.argv[2], float(sys.argv[3]), int(sys.argv[4]))
    else:
        watch_owner(sys.argv[2], float(sys.argv[3]))
