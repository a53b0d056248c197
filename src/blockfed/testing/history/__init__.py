"""Checks a record of what sites sent and received against the promises P1-P10. No I/O."""

from blockfed.testing.history.checker import check_history
from blockfed.testing.history.events import Event
from blockfed.testing.history.index import Violation
from blockfed.testing.history.probe import Probe

__all__ = ["Event", "Probe", "Violation", "check_history"]
