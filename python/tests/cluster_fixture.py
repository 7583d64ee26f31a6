"""One real cluster for all the tests of a class."""

import os
import signal
import unittest

from local_cluster import LocalCluster, start_cluster
from rakestone import ClientOptions, Event, EventType, GatewayClient
from support import TIMEOUT_S, poll_until, submit_buy


class ClusterTestCase(unittest.TestCase):
    cluster: LocalCluster
    cluster_options: tuple[str, ...] = ()

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(start_cluster(*cls.cluster_options))

    def connect_client(self, strategy_id: int, options: ClientOptions | None = None) -> GatewayClient:
        return self.enterContext(
            GatewayClient.connect(self.cluster.configuration_path, strategy_id, options, TIMEOUT_S)
        )

    def verify_failover(self, strategy_id: int, primary_pid: int, fault_signal: signal.Signals) -> None:
        """Signal the primary with orders in flight, then compare the client's events with the venue's ledger."""
        client = self.connect_client(strategy_id)
        image_sequence = client.resume_points[1].sequence
        order_ids: list[int] = []
        events: list[Event] = []
        for index in range(2000):
            order_ids.append(submit_buy(client, price="95" if index % 10 else "100.05", quantity=1))
            events += poll_until(client, lambda _: client.pending_count < 100) + client.poll()
            if index == 1000:
                os.kill(primary_pid, fault_signal)
        cancel_all_id = client.cancel_all()
        final_types = (EventType.FILLED, EventType.CANCELED, EventType.DENIED)
        while sum(event.type in final_types for event in events) < len(order_ids):
            events += poll_until(client, len)

        # A venue that starts over a second after the gateways causes SESSION_DOWN and SESSION_UP before the image.
        observer = self.connect_client(strategy_id, ClientOptions(resume_points={}, is_observer=True))
        earlier_events = poll_until(observer, lambda replayed: len(replayed) >= image_sequence)[:image_sequence]
        self.assertLessEqual({event.type for event in earlier_events}, {EventType.SESSION_DOWN, EventType.SESSION_UP})
        events = earlier_events + events
        self.assertEqual([event.sequence for event in events], list(range(1, len(events) + 1)))
        self.assertEqual(
            [(event.type, event.client_order_id) for event in events if event.is_answer],
            [(EventType.ACKED, request_id) for request_id in (*order_ids, cancel_all_id)],
        )
        self.assertEqual(
            [int(row["client_order_id"]) for row in self.cluster.read_ledger(strategy_id, "NEW")], order_ids
        )
        execution_ids = [event.execution_id for event in events if event.type is EventType.FILLED]
        self.assertTrue(execution_ids)
        self.assertEqual(
            [int(row["execution_id"]) for row in self.cluster.read_ledger(strategy_id, "FILLED")], execution_ids
        )
