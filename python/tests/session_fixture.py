"""A client and six scripted replicas."""

import itertools
import unittest
import warnings
from collections.abc import Callable
from unittest import mock

from fake_replica import FakeReplica
from rakestone import (
    ClientConfiguration,
    ClientOptions,
    ClientTerminatedError,
    Event,
    GatewayClient,
    Key,
    Route,
    UnansweredRequestsWarning,
)
from support import KEY_TEXT, poll_until

CLOCK_STEP_S = 0.00025


class SessionTestCase(unittest.TestCase):
    """ALPHA is served by group 1 (replicas 0 to 2), and BRAVO by group 2 (replicas 3 to 5, by host name)."""

    def setUp(self) -> None:
        # The client's clock advances only when it is read, so a stall of this process expires no timeout.
        clock = mock.Mock(monotonic=itertools.count(0.0, CLOCK_STEP_S).__next__)
        self.enterContext(mock.patch("rakestone.client.time", clock))
        self.enterContext(mock.patch("rakestone._base_client.time", clock))
        self.replicas = [FakeReplica() for _ in range(6)]
        for replica in self.replicas:
            self.addCleanup(replica.close)

    def create_client(self, options: ClientOptions | None = None) -> None:
        addresses = {
            1: [replica.address for replica in self.replicas[:3]],
            2: [("localhost", replica.address[1]) for replica in self.replicas[3:]],
        }
        routes = {"ALPHA": Route(1, 1), "BRAVO": Route(2, 2)}
        configuration = ClientConfiguration(Key.parse(KEY_TEXT), ["A"], routes, addresses)
        self.client = GatewayClient(configuration, options or ClientOptions(resume_points={}))
        self.addCleanup(self.abort_client)

    def abort_client(self) -> None:
        with warnings.catch_warnings(action="ignore", category=UnansweredRequestsWarning):
            self.client.close(timeout_s=0)

    def connect_client(self, options: ClientOptions | None = None) -> FakeReplica:
        """Return the primary of group 1, which has accepted a logon in epoch 3."""
        self.create_client(options)
        self.wait_until(lambda _: all(replica.heartbeat_count for replica in self.replicas))
        return self.promote_replica(0, epoch=3)

    def promote_replica(self, index: int, epoch: int, last_sequence: int = 0) -> FakeReplica:
        replica = self.replicas[index]
        replica.logons.clear()
        replica.announce_epoch(epoch)
        self.wait_until(lambda _: replica.logons)
        replica.accept_logon(last_sequence)
        return replica

    def wait_until(self, condition: Callable[[list[Event]], object]) -> list[Event]:
        def poll_replicas(events: list[Event]) -> object:
            for replica in self.replicas:
                replica.poll()
            return condition(events)

        return poll_until(self.client, poll_replicas)

    def wait_for_round_trip(self, replica: FakeReplica) -> list[Event]:
        """Return once the client has read what `replica` sent, and the client's reaction has arrived."""
        expected_count = replica.heartbeat_count + 2
        return self.wait_until(lambda _: replica.heartbeat_count >= expected_count)

    def assert_termination(self, expected_message: str) -> None:
        with self.assertRaisesRegex(ClientTerminatedError, expected_message):
            self.wait_until(lambda _: False)
