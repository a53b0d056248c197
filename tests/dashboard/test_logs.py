import json
import subprocess
import sys

from blockfed.server.monitoring.logs import MAX_QUEUED_LINE_COUNT

PROGRAM = """
import logging, sys
from blockfed.server.monitoring.logs import configure_logging

configure_logging("replica-0")
for index in range(int(sys.argv[1])):
    logging.info("line %d", index)
print("finished", flush=True)
"""


def log_into_unread_pipe(line_count):
    """Return the messages, which are read only after every call has returned."""
    command = [sys.executable, "-c", PROGRAM, str(line_count)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"finished\n"
            return [json.loads(line)["message"] for line in process.stderr]
        finally:
            process.kill()


def test_stalled_log_blocks_no_caller_and_is_complete_at_exit():
    count = MAX_QUEUED_LINE_COUNT

    assert log_into_unread_pipe(count) == [f"line {index}" for index in range(count)]


def test_stalled_log_queues_a_limited_number_of_lines():
    messages = log_into_unread_pipe(4 * MAX_QUEUED_LINE_COUNT)

    assert MAX_QUEUED_LINE_COUNT <= len(messages) < 2 * MAX_QUEUED_LINE_COUNT
