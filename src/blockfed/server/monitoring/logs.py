"""Logs with one line for each event, whatever text a name or a message contains."""

import atexit
import json
import logging
import sys
from datetime import UTC, datetime
from logging.handlers import QueueHandler, QueueListener
from queue import SimpleQueue

from blockfed.model.text import escape_text

MAX_QUEUED_LINE_COUNT = 10_000


class JsonFormatter(logging.Formatter):
    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        event = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat("T", "milliseconds"),
            "level": record.levelname,
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            event["exception"] = self.formatException(record.exc_info)
        return json.dumps(event)


class TerminalFormatter(logging.Formatter):
    def formatMessage(self, record: logging.LogRecord) -> str:  # noqa: N802
        return escape_text(super().formatMessage(record))


def configure_logging(node_name: str) -> None:
    """Log to the standard error: as text on a terminal, and otherwise as JSON lines.

    A thread writes the lines, so that a stalled disk or pipe does not stop the event loop.
    """
    queue: SimpleQueue[logging.LogRecord] = SimpleQueue()
    listener = QueueListener(queue, logging.StreamHandler())
    listener.start()
    atexit.register(listener.stop)
    handler = QueueHandler(queue)
    handler.addFilter(lambda _: queue.qsize() < MAX_QUEUED_LINE_COUNT)
    text_formatter = TerminalFormatter(f"%(asctime)s %(levelname)s {node_name} %(message)s")
    handler.setFormatter(text_formatter if sys.stderr.isatty() else JsonFormatter(node_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
