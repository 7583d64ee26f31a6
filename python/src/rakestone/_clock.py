"""The clock of heartbeats and creation times. It counts the host's suspensions, which only the wall clock shows.

A forward step of the wall clock counts too; it ages only the requests that are pending at that time.
"""

import time

_MIN_SUSPENSION_NS = 100_000_000


class ContinuousClock:
    """Each attribute is replaced as a whole, so the clients of several threads can share an instance."""

    def __init__(self) -> None:
        # The monotonic and the wall-clock time of the last reading, and the total suspension before it.
        self._reading = (time.monotonic_ns(), time.time_ns(), 0)
        # The monotonic time at which the last suspension was detected, and its duration.
        self._last_suspension = (0, 0)

    def read_time_ns(self) -> int:
        last_monotonic_ns, last_wall_ns, total_suspension_ns = self._reading
        monotonic_ns = time.monotonic_ns()
        wall_ns = time.time_ns()
        # The monotonic interval encloses the wall clock's, so a pause between two readings is no suspension.
        suspension_ns = (wall_ns - last_wall_ns) - (time.monotonic_ns() - last_monotonic_ns)
        if suspension_ns >= _MIN_SUSPENSION_NS:
            total_suspension_ns += suspension_ns
            self._last_suspension = (monotonic_ns, suspension_ns)
        self._reading = (monotonic_ns, wall_ns, total_suspension_ns)
        return monotonic_ns + total_suspension_ns

    def convert_earlier_time(self, monotonic_ns: int) -> int:
        """A time before the detection of the last suspension counts as one before that suspension."""
        self.read_time_ns()
        resume_time_ns, suspension_ns = self._last_suspension
        return monotonic_ns + self._reading[2] - (suspension_ns if monotonic_ns < resume_time_ns else 0)


CLOCK = ContinuousClock()
