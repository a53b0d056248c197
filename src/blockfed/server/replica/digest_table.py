"""The digest of every committed version that a replica knows, in 33 bytes each."""

from enum import IntEnum

from blockfed.model.record import Digest

DIGEST_BYTES = 32


class EntryState(IntEnum):
    UNKNOWN = 0
    LISTED = 1  # by a peer; the successor's record has not confirmed it, and this disk lacks it
    UNSAVED = 2  # this disk lacks an intact record
    SAVED = 3


class DigestTable:
    def __init__(self) -> None:
        self._digests = bytearray()
        self._states = bytearray()

    @property
    def highest_number(self) -> int:
        return len(self._states) - 1

    def get_state(self, number: int) -> EntryState:
        return EntryState(self._states[number] if 0 <= number < len(self._states) else 0)

    def get_digest(self, number: int) -> Digest | None:
        return self.get_digests(number, number + 1).hex() if self.get_state(number) else None

    def get_digests(self, start: int, stop: int) -> bytearray:
        return self._digests[start * DIGEST_BYTES : stop * DIGEST_BYTES]

    def find_last(self, stop: int, *states: EntryState) -> int:
        """Return the highest number below `stop` that has one of `states`, or -1."""
        return max(self._states.rfind(state, 0, max(stop, 0)) for state in states)

    def set_state(self, number: int, state: EntryState) -> None:
        self._states[number] = state

    def set_digests(self, start: int, digests: bytes, state: EntryState) -> None:
        """Store the concatenated `digests` of consecutive versions, from number `start`."""
        count = len(digests) // DIGEST_BYTES
        if (added_count := start + count - len(self._states)) > 0:
            self._states += bytes(added_count)
            self._digests += bytes(added_count * DIGEST_BYTES)
        self._states[start : start + count] = bytes([state]) * count
        self._digests[start * DIGEST_BYTES : (start + count) * DIGEST_BYTES] = digests
