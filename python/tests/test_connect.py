"""`connect` with resume points of an ended day, whose logon only group 1 accepts."""

import asyncio
import threading
import time
import unittest
from unittest import mock

from fake_replica import TRADING_DAY, FakeReplica
from rakestone import (
    AsyncGatewayClient,
    ClientConfiguration,
    ClientOptions,
    ClientTerminatedError,
    GatewayClient,
    Key,
    ResumePoint,
    Route,
    TerminationReason,
)
from support import KEY_TEXT

EPOCH = 3
TIMEOUT_S = 60.0
OPTIONS = ClientOptions(resume_points={1: ResumePoint(TRADING_DAY, 0), 2: ResumePoint(TRADING_DAY, 0)})


class ConnectTest(unittest.TestCase):
    def setUp(self) -> None:
        self.event_count = 1
        self.replicas = [FakeReplica() for _ in range(6)]
        for replica in self.replicas:
            self.addCleanup(replica.close)
        addresses = {1: [r.address for r in self.replicas[:3]], 2: [r.address for r in self.replicas[3:]]}
        routes = {"ALPHA": Route(1, 1), "BRAVO": Route(2, 2)}
        configuration = ClientConfiguration(Key.parse(KEY_TEXT), ["A"], routes, addresses)
        self.enterContext(mock.patch.object(ClientConfiguration, "read", return_value=configuration))
        self.stop_event = threading.Event()
        thread = threading.Thread(target=self.run_primaries)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(self.stop_event.set)

    def run_primaries(self) -> None:
        primaries = (self.replicas[0], self.replicas[3])
        while not self.stop_event.is_set():
            for replica in self.replicas:
                replica.epoch = EPOCH if replica in primaries else 0
                replica.poll()
                if replica.logons:
                    replica.logons.clear()
                    self.answer_logon(replica)
            time.sleep(0.001)

    def answer_logon(self, replica: FakeReplica) -> None:
        if replica is self.replicas[0]:
            replica.accept_logon(self.event_count)
            if self.event_count:
                replica.send_ack(1, 7)
        replica.send_logout(EPOCH, TerminationReason.WRONG_TRADING_DAY)

    def test_blocking_client_delivers_the_last_events(self) -> None:
        with GatewayClient.connect("unused.toml", 1, OPTIONS, TIMEOUT_S) as client:
            self.assertEqual([event.client_order_id for event in client.poll()], [7])
            with self.assertRaisesRegex(ClientTerminatedError, "WRONG_TRADING_DAY"):
                client.poll()

    def test_asynchronous_client_delivers_the_last_events(self) -> None:
        async def read_events() -> None:
            async with await AsyncGatewayClient.connect("unused.toml", 1, OPTIONS, TIMEOUT_S) as client:
                self.assertEqual([event.client_order_id for event in await client.poll(0)], [7])
                with self.assertRaisesRegex(ClientTerminatedError, "WRONG_TRADING_DAY"):
                    await client.poll(0)

        asyncio.run(read_events())

    def test_connect_raises_without_remaining_events(self) -> None:
        self.event_count = 0
        with self.assertRaisesRegex(ClientTerminatedError, "WRONG_TRADING_DAY"):
            GatewayClient.connect("unused.toml", 1, OPTIONS, TIMEOUT_S)
