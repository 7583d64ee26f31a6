"""A cache replays the ended day of its checkpoint, which has two events in group 1 and no point for group 2."""

from unittest import mock

from fake_replica import TRADING_DAY
from rakestone import (
    ClientOptions,
    ClientTerminatedError,
    OrderCache,
    PositionCheckpoint,
    ResumePoint,
    TerminationReason,
    _wire,
)
from rakestone._wire import LogonFlags, MessageType
from session_fixture import SessionTestCase


class CacheContinuationTest(SessionTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.cache = OrderCache(PositionCheckpoint(resume_points={1: ResumePoint(TRADING_DAY, 1)}))
        self.create_client(ClientOptions(cache=self.cache))
        self.primary = self.replicas[0]
        self.primary.epoch = 3
        self.wait_until(lambda _: self.primary.logons)
        self.end_day()
        self.primary.send_frame(MessageType.CURRENT_TRADING_DAY, _wire.CURRENT_TRADING_DAY.pack(TRADING_DAY + 1))
        self.primary.accept_logon(2)

    def end_day(self) -> None:
        self.primary.logons.clear()
        self.primary.send_logout(3, TerminationReason.WRONG_TRADING_DAY.value)
        self.wait_until(lambda _: self.primary.logons)

    def test_checkpoint_keeps_its_day_until_the_next_logon_is_accepted(self) -> None:
        self.primary.send_ack(2, 1)
        self.end_day()

        self.assertEqual(self.cache.create_checkpoint().resume_points.get(1), ResumePoint(TRADING_DAY, 2))

    def test_day_that_ends_during_the_replay_is_replayed_too(self) -> None:
        self.primary.send_ack(2, 1)
        self.end_day()
        self.end_day()

        *_, last_sequence, trading_day, _, flags = self.primary.logons[0]
        self.assertEqual((trading_day, last_sequence), (TRADING_DAY + 1, 0))
        self.assertIn(LogonFlags.OBSERVER, LogonFlags(flags))

    def test_replay_that_ends_before_its_last_event_terminates_the_client(self) -> None:
        self.enterContext(mock.patch("rakestone._day_end.TIMEOUT_S", 0.01))
        with self.assertRaisesRegex(ClientTerminatedError, "WRONG_TRADING_DAY"):
            self.end_day()
        self.assertEqual(self.cache.create_checkpoint().resume_points[1], ResumePoint(TRADING_DAY, 1))

    def test_group_that_the_checkpoint_lacks_starts_on_its_day(self) -> None:
        self.replicas[3].epoch = 3
        self.wait_until(lambda _: self.replicas[3].logons)
        *_, trading_day, _, _ = self.replicas[3].logons[0]
        self.assertEqual(trading_day, TRADING_DAY)
