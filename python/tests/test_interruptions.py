"""Conditions that must neither end a client nor stop its I/O."""

import asyncio
import unittest
from collections.abc import Callable
from unittest import mock

from fake_replica import FakeReplica
from rakestone import (
    AsyncGatewayClient,
    ClientConfiguration,
    ClientOptions,
    ClientTerminatedError,
    Event,
    Key,
    Route,
    TerminationReason,
    _wire,
)
from rakestone._wire import MessageType
from session_fixture import SessionTestCase
from support import KEY_TEXT, TIMEOUT_S

NOT_AUTHORIZED = 3


class InterruptionTest(SessionTestCase):
    def test_connection_limit_of_a_replica_does_not_terminate_the_client(self) -> None:
        self.connect_client()
        self.replicas[1].send_frame(MessageType.REFUSAL, _wire.REFUSAL.pack(NOT_AUTHORIZED, 0))
        self.wait_until(lambda _: self.replicas[1].connection_count > 1)

    def test_refused_frame_terminates_the_client(self) -> None:
        self.connect_client().send_frame(MessageType.REFUSAL, _wire.REFUSAL.pack(_wire.REFUSAL_MALFORMED_FRAME, 0))
        self.assert_termination("PROTOCOL_ERROR")

    def test_backlog_of_another_group_outlasts_the_timeout_of_a_day_end(self) -> None:
        self.enterContext(mock.patch("rakestone._day_end.TIMEOUT_S", 0.5))
        first_primary = self.connect_client()
        primary = self.promote_replica(3, epoch=3)
        self.wait_for_round_trip(primary)
        first_primary.send_logout(3, TerminationReason.WRONG_TRADING_DAY.value)
        self.wait_for_round_trip(primary)
        primary.send_ack(1, 7)
        events: list[Event] = self.wait_until(lambda _: len(primary.logons) > 1)

        primary.accept_logon(2)
        for _ in range(12):
            self.wait_for_round_trip(primary)
        primary.send_ack(2, 8)
        primary.send_logout(3, TerminationReason.WRONG_TRADING_DAY.value)

        self.assertEqual([event.client_order_id for event in events + self.wait_until(len)], [7, 8])
        self.assert_termination("WRONG_TRADING_DAY")


class UnreadEventsTest(unittest.IsolatedAsyncioTestCase):
    """The asyncio client has one unread event, which reaches its first bound."""

    async def start_client(self, options: ClientOptions) -> None:
        self.enterContext(mock.patch("rakestone.async_client.MAX_UNDELIVERED_EVENT_COUNT", 1))
        # With this clock, a stall of this process expires no timeout.
        self.enterContext(mock.patch("rakestone._base_client.time", mock.Mock(monotonic=lambda: 0.0)))
        self.primary = FakeReplica()
        self.primary.epoch = 3
        self.addCleanup(self.primary.close)
        configuration = ClientConfiguration(
            Key.parse(KEY_TEXT), ["A"], {"ALPHA": Route(1, 1)}, {1: [self.primary.address]}
        )
        self.client = AsyncGatewayClient(configuration, options)
        self.addAsyncCleanup(self.client.close, 0)
        await self.wait_until(lambda: self.primary.logons)
        self.primary.accept_logon()
        await self.wait_until(lambda: self.client.is_ready)
        self.primary.send_ack(1, 1)
        await self.wait_until(lambda: self.count_unread_events() == 1)

    def count_unread_events(self) -> int:
        return len(self.client._undelivered_events)

    async def wait_until(self, condition: Callable[[], object]) -> None:
        async with asyncio.timeout(TIMEOUT_S):
            while not condition():
                self.primary.poll()
                await asyncio.sleep(0.001)

    async def test_trading_client_keeps_reading(self) -> None:
        await self.start_client(ClientOptions(resume_points={}))
        self.client.cancel_all(client_order_id=2)
        await self.wait_until(lambda: self.primary.request_ids)
        self.primary.send_ack(2, 2)

        await self.wait_until(lambda: not self.client.pending_count)

    async def test_iteration_over_waiting_events_sends_requests(self) -> None:
        await self.start_client(ClientOptions(resume_points={}))
        self.primary.send_ack(2, 1)
        await self.wait_until(lambda: self.count_unread_events() == 2)
        events = aiter(self.client)
        await anext(events)

        self.client.cancel_all(client_order_id=2)
        await anext(events)

        self.assertFalse(self.client._sessions[1].pending.has_unsent_request)
        self.primary.send_ack(3, 2)
        await self.wait_until(lambda: not self.client.pending_count)

    async def test_full_queue_terminates_a_trading_client_after_its_events(self) -> None:
        self.enterContext(mock.patch("rakestone.async_client.EVENT_QUEUE_CAPACITY", 1))
        await self.start_client(ClientOptions(resume_points={}))
        await self.wait_until(lambda: not self.client.is_ready)

        with self.assertRaisesRegex(ClientTerminatedError, "1 events are unread"):
            self.client.cancel_all()
        events = aiter(self.client)
        self.assertEqual((await anext(events)).sequence, 1)
        with self.assertRaisesRegex(ClientTerminatedError, "1 events are unread"):
            await anext(events)

    async def test_observer_suspends_its_io_and_loses_no_event(self) -> None:
        await self.start_client(ClientOptions(resume_points={}, is_observer=True))
        self.primary.send_ack(2, 2)
        await asyncio.sleep(0.05)

        self.assertEqual([[event.sequence for event in await self.client.poll()] for _ in range(2)], [[1], [2]])
