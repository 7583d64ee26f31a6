"""The venue's values in the events of a real cluster whose venue speaks FIX."""

import asyncio
import csv
import json
import os
import signal
import time
from functools import partial
from unittest.mock import patch

from cluster_fixture import ClusterTestCase
from local_cluster import run_command
from rakestone import (
    AsyncGatewayClient,
    ClientOptions,
    Event,
    EventType,
    FillAttributes,
    GatewayClient,
    OrderInstructions,
    ResumePoint,
    Side,
    parse_price,
)
from rakestone._handshake import Handshake
from support import TIMEOUT_S, poll_until, submit_buy

REPLAY_OPTIONS = ClientOptions(is_observer=True, resume_points={1: ResumePoint()})
VENUE_COLUMNS = ("venue_order_id", "venue_execution_id", "venue_time", "liquidity", "commission", "venue_text")


def receive_events(client: GatewayClient, event_count: int) -> list[Event]:
    return poll_until(client, lambda events: len(events) >= event_count)[:event_count]


class VenueDetailsTest(ClusterTestCase):
    cluster_options = ("--venue-protocol=fix", "--set-venue=fix_fill_attributes=true", "--set-fix=extra_tags=[9001]")

    def test_every_reader_gets_the_same_details_after_a_failover_and_a_restart(self) -> None:
        with patch("rakestone._connection.Handshake", partial(Handshake, protocol_version=2)):
            released_client = self.connect_client(1, REPLAY_OPTIONS)
        with patch("rakestone._connection.Handshake", partial(Handshake, protocol_version=4)):
            version_4_client = self.connect_client(1, REPLAY_OPTIONS)
        events = self.trade_orders()
        self.assertEqual(
            [event.venue_details for event in receive_events(version_4_client, len(events))],
            [
                event.venue_details and event.venue_details._replace(fill_attributes=FillAttributes())
                for event in events
            ],
        )
        self.assertEqual(
            receive_events(released_client, len(events)), [event._replace(venue_details=None) for event in events]
        )

        os.kill(self.cluster.find_primary_pid(), signal.SIGKILL)
        self.assertEqual(receive_events(self.connect_client(1, REPLAY_OPTIONS), len(events)), events)

        run_command("cluster", "stop", "--dir", self.cluster.directory)
        self.cluster.start_nodes()
        self.assertEqual(asyncio.run(self.replay_events(len(events))), events)
        self.verify_command_output(events)

    def trade_orders(self) -> list[Event]:
        """Return the live events of a filled order and of one that the venue rejects."""
        client = self.connect_client(1, ClientOptions(resume_points={1: ResumePoint()}))
        submit_buy(client, price="100.05", quantity=1)
        events = poll_until(client, lambda received: any(event.type is EventType.FILLED for event in received))
        fill = events[-1]
        client.submit_order(
            venue="ALPHA",
            account="ACCOUNT1",
            symbol="SYM1",
            side=Side.BUY,
            quantity=1,
            price=parse_price("100.05"),
            instructions=OrderInstructions(post_only=True, extra_fields=((9001, "u-1"),)),
        )
        events += receive_events(client, 2)
        reject = events[-1]

        assert fill.venue_details
        assert reject.venue_details
        self.assertEqual(fill.venue_details.order_id, f"1-{fill.client_order_id}")
        self.assertEqual(fill.venue_details.execution_id, str(fill.execution_id))
        self.assertEqual(fill.venue_details.fill_attributes, FillAttributes("2", "XSIM", "0.003", "1", ""))
        self.assertAlmostEqual(fill.venue_details.transact_time_ns / 1e9, time.time(), delta=TIMEOUT_S)
        self.assertEqual((reject.type, reject.venue_details.text), (EventType.REJECTED, "VENUE_POST_ONLY"))
        return events

    async def replay_events(self, event_count: int) -> list[Event]:
        client = await AsyncGatewayClient.connect(self.cluster.configuration_path, 1, REPLAY_OPTIONS, TIMEOUT_S)
        async with client, asyncio.timeout(TIMEOUT_S):
            iterator = aiter(client)
            return [await anext(iterator) for _ in range(event_count)]

    def verify_command_output(self, events: list[Event]) -> None:
        configuration = f"--config={self.cluster.configuration_path}"
        copies = [
            json.loads(line) for line in run_command("drop-copy", configuration, "--account=ACCOUNT1").splitlines()
        ]
        lines = [
            json.loads(line) for line in run_command("events", configuration, "--strategy=1", "--json").splitlines()
        ]
        audit_path = self.cluster.directory / "audit.csv"
        run_command("audit", "export", configuration, f"--day={copies[0]['trading_day']}", "--output", audit_path)
        with audit_path.open(newline="") as file:
            audit_rows = [row for row in csv.DictReader(file) if row["strategy"] == "1" and row["sequence"]]

        self.assertIn(",9001=u-1,", audit_path.read_text())
        expected = [[row[column] for column in VENUE_COLUMNS] for row in audit_rows[: len(events)]]
        self.assertEqual(expected[-1][-1], "VENUE_POST_ONLY")
        for rows in (copies, lines):
            self.assertEqual([[row.get(key, "") for key in VENUE_COLUMNS] for row in rows[: len(events)]], expected)
        self.assertIn('venue_text="VENUE_POST_ONLY"', run_command("events", configuration, "--strategy=1"))
