"""Converts one group's journal time, which omits its outages, to Unix time."""

from bisect import bisect_right, insort

from . import _wire


class WallClockOffsets:
    def __init__(self) -> None:
        self._start_times_ns: list[int] = []
        self._offsets_by_start_time_ns: dict[int, int] = {}

    def __len__(self) -> int:
        return len(self._start_times_ns)

    def add_offset(self, body: bytes) -> None:
        """Apply a `WallClockOffset`. Each logon repeats the earlier ones."""
        journal_time_ns, offset_ns = _wire.WALL_CLOCK_OFFSET.unpack(body)
        if journal_time_ns not in self._offsets_by_start_time_ns:
            insort(self._start_times_ns, journal_time_ns)
        self._offsets_by_start_time_ns[journal_time_ns] = offset_ns

    def convert_time(self, journal_time_ns: int) -> int:
        """Return 0 for a time that precedes every offset."""
        count = bisect_right(self._start_times_ns, journal_time_ns)
        return journal_time_ns + self._offsets_by_start_time_ns[self._start_times_ns[count - 1]] if count else 0
