"""The clock of heartbeats and creation times."""

import unittest
from unittest import mock

from rakestone._clock import ContinuousClock

SECOND_NS = 1_000_000_000


class ContinuousClockTest(unittest.TestCase):
    def setUp(self) -> None:
        self.time = self.enterContext(mock.patch("rakestone._clock.time"))
        self.set_clocks(monotonic_s=1, wall_s=1000)
        self.clock = ContinuousClock()

    def set_clocks(self, *, monotonic_s: int, wall_s: int) -> None:
        self.time.monotonic_ns.return_value = monotonic_s * SECOND_NS
        self.time.time_ns.return_value = wall_s * SECOND_NS

    def test_suspension_ages_only_earlier_times(self) -> None:
        self.set_clocks(monotonic_s=2, wall_s=1061)
        self.assertEqual(self.clock.read_time_ns(), 62 * SECOND_NS)
        self.assertEqual(self.clock.convert_earlier_time(SECOND_NS), SECOND_NS)
        self.assertEqual(self.clock.convert_earlier_time(2 * SECOND_NS), 62 * SECOND_NS)

    def test_backward_step_of_the_wall_clock_is_ignored(self) -> None:
        self.set_clocks(monotonic_s=2, wall_s=500)
        self.assertEqual(self.clock.read_time_ns(), 2 * SECOND_NS)
