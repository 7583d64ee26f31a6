"""The choice between the direct connection and a relayed one."""

import selectors
import unittest
from unittest import mock

from rakestone import Key, _wire
from rakestone._connection import ReplicaConnection
from rakestone._paths import PathSelector
from rakestone._wire import MessageType
from session_fixture import SessionTestCase
from support import KEY_TEXT


class PathSelectorTest(unittest.TestCase):
    def setUp(self) -> None:
        selector = self.enterContext(selectors.DefaultSelector())
        self.direct, self.relayed = (
            ReplicaConnection(
                ("127.0.0.1", 0),
                Key.parse(KEY_TEXT),
                selector,
                mock.Mock(),
                is_relayed=is_relayed,
                trusted_certificates=None,
            )
            for is_relayed in (False, True)
        )
        self.paths = PathSelector(is_observer=False)
        self.paths.handle_new_epoch(self.direct)
        self.time_s = 0.0
        self.paths.advance_timers(
            self.time_s, self.direct, is_answer_due=False, connections=(self.direct, self.relayed)
        )

    def wait_for_answer(self, current: ReplicaConnection, duration_ms: int) -> None:
        for _ in range(duration_ms):
            self.time_s += 0.001
            self.paths.advance_timers(self.time_s, current, is_answer_due=True, connections=(self.direct, self.relayed))

    def test_client_that_polls_rarely_keeps_its_relays_open(self) -> None:
        for interval_s, expects_relays in ((0.02, False), (0.095, True), (0.02, True)):
            for _ in range(10):
                self.time_s += interval_s
                self.paths.advance_timers(
                    self.time_s, self.direct, is_answer_due=False, connections=(self.direct, self.relayed)
                )
            self.assertEqual(self.paths.are_relays_enabled, expects_relays)

    def test_request_that_outlasts_one_slow_poll_interval_opens_the_relays(self) -> None:
        self.wait_for_answer(self.direct, 1)
        self.paths.advance_timers(
            self.time_s + 0.095, self.direct, is_answer_due=True, connections=(self.direct, self.relayed)
        )
        self.assertTrue(self.paths.are_relays_enabled)

    def test_logon_leaves_silent_connection_and_returns_once_it_is_stable(self) -> None:
        self.assertIs(self.paths.select_connection(self.direct, self.relayed), self.direct)
        self.direct.is_silent = True
        self.assertIs(self.paths.select_connection(self.direct, self.relayed), self.relayed)
        self.direct.is_silent = False
        self.assertIs(self.paths.select_connection(self.relayed, self.direct), self.relayed)
        self.direct.is_stable = True
        self.assertIs(self.paths.select_connection(self.relayed, self.direct), self.direct)

    def test_answer_timeout_doubles_with_each_change_of_connection(self) -> None:
        self.assertFalse(self.paths.are_relays_enabled)
        self.wait_for_answer(self.direct, 350)
        self.assertTrue(self.paths.are_relays_enabled)
        self.assertIs(self.paths.select_connection(self.direct, self.relayed), self.relayed)
        self.wait_for_answer(self.relayed, 350)
        self.assertIs(self.paths.select_connection(self.relayed, self.direct), self.relayed)
        self.wait_for_answer(self.relayed, 350)
        self.assertIs(self.paths.select_connection(self.relayed, self.direct), self.direct)

    def test_heartbeat_extension_delays_the_relays_and_their_attempts(self) -> None:
        self.direct.heartbeat_extension_s = 0.2
        self.wait_for_answer(self.direct, 200)
        self.assertFalse(self.paths.are_relays_enabled)

        self.wait_for_answer(self.direct, 160)

        self.assertTrue(self.paths.are_relays_enabled)
        self.assertFalse(self.paths.is_dial_urgent)
        self.assertIs(self.paths.select_connection(self.direct, self.relayed), self.direct)


class RelayDialTest(SessionTestCase):
    def test_client_backs_off_from_failing_relays_and_never_dials_that_of_primary(self) -> None:
        primary = self.connect_client()
        standby = self.replicas[1]
        self.wait_for_round_trip(primary)
        primary.is_silent = True
        self.wait_until(lambda _: standby.relay_request_count)
        primary.is_silent = False

        heartbeats_in_three_seconds = standby.heartbeat_count + 60
        self.wait_until(lambda _: standby.heartbeat_count >= heartbeats_in_three_seconds)

        self.assertEqual(primary.relay_request_count, 0)
        self.assertIn(standby.relay_request_count, range(4, 7))

    def test_heartbeat_extension_lengthens_the_interval(self) -> None:
        primary = self.connect_client()
        standby = self.replicas[1]
        self.wait_for_round_trip(standby)
        standby.send_frame(MessageType.HEARTBEAT_EXTENSION, _wire.HEARTBEAT_EXTENSION.pack(450))
        standby.heartbeat_count = primary.heartbeat_count = 0

        self.wait_until(lambda _: standby.heartbeat_count >= 3)

        self.assertGreater(primary.heartbeat_count, 5)
