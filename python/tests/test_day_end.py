"""Group 1 ends the trading day while group 2 still has events of it."""

from unittest import mock

from fake_replica import FakeReplica
from rakestone import TerminationReason
from session_fixture import SessionTestCase


class DayEndTest(SessionTestCase):
    def end_day_in_first_group(self, last_sequence_of_second_group: int) -> FakeReplica:
        self.enterContext(mock.patch("rakestone._day_end.TIMEOUT_S", 0.01))
        first_primary = self.connect_client()
        second_primary = self.promote_replica(3, epoch=3, last_sequence=last_sequence_of_second_group)
        self.wait_for_round_trip(second_primary)
        first_primary.send_logout(3, TerminationReason.WRONG_TRADING_DAY.value)
        return second_primary

    def test_termination_follows_the_last_event_of_every_group(self) -> None:
        second_primary = self.end_day_in_first_group(1)
        self.wait_for_round_trip(second_primary)

        second_primary.send_ack(1, 7)
        second_primary.send_logout(3, TerminationReason.WRONG_TRADING_DAY.value)

        self.assertEqual([event.client_order_id for event in self.wait_until(bool)], [7])
        self.assert_termination("WRONG_TRADING_DAY")

    def test_abandoned_logon_does_not_end_the_day(self) -> None:
        old_primary = self.connect_client()
        new_primary = self.promote_replica(1, epoch=4, last_sequence=1)
        old_primary.send_logout(3, TerminationReason.WRONG_TRADING_DAY.value)
        self.wait_for_round_trip(new_primary)
        newest_primary = self.promote_replica(2, epoch=5, last_sequence=1)

        newest_primary.send_ack(1, 7)

        self.assertEqual([event.client_order_id for event in self.wait_until(bool)], [7])

    def test_group_that_stays_on_the_day_delays_termination_by_the_timeout_only(self) -> None:
        self.end_day_in_first_group(0)
        self.assert_termination("WRONG_TRADING_DAY")
