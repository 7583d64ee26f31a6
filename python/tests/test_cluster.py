"""The client against real gateway and venue processes. Each test trades as a different strategy."""

import dataclasses
import json
import os
import signal
import socket
import subprocess
import sys
import time
from decimal import Decimal
from functools import partial
from pathlib import Path
from unittest.mock import patch

from cluster_fixture import ClusterTestCase
from rakestone import (
    ClientConfiguration,
    ClientOptions,
    ClientTerminatedError,
    EventType,
    GatewayClient,
    Key,
    OpenOrder,
    OrderCache,
    OrderInstructions,
    OrderType,
    Position,
    Reason,
    Side,
    TimeInForce,
    parse_price,
)
from rakestone._handshake import Handshake
from support import TIMEOUT_S, poll_until, submit_buy, wait_for_event


class ClusterTest(ClusterTestCase):
    def run_example(self, name: str, *arguments: str | Path) -> str:
        script = Path(__file__).parents[1] / "examples" / name
        return subprocess.check_output([sys.executable, script, *arguments], text=True, timeout=TIMEOUT_S)

    def test_examples_trade(self) -> None:
        self.assertRegex(self.run_example("strategy.py", self.cluster.configuration_path), "(?s)ACKED.*FILLED")
        report = self.run_example(
            "benchmark.py", "--config", self.cluster.configuration_path, "--rate=100", "--duration=1"
        )
        self.assertEqual(json.loads(report)["answers"], {"ACKED": 100})

    def test_state_image_has_the_terms_that_its_client_can_decode(self) -> None:
        instructions = OrderInstructions(
            trader_tag="ana", algorithm_tag="VWAP 2", user_tag="0123456789abcdef", post_only=True
        )
        client = self.connect_client(10)
        client.submit_order(
            venue="ALPHA",
            account="ACCOUNT10",
            symbol="SYM1",
            side=Side.SELL_SHORT,
            quantity=1,
            price=parse_price("105"),
            instructions=instructions,
        )
        wait_for_event(client, EventType.ACCEPTED)
        (order,) = self.connect_client(10).state_images[1].orders
        self.assertEqual(order[-3:], (Side.SELL_SHORT, TimeInForce.DAY, instructions))
        with patch("rakestone._connection.Handshake", partial(Handshake, protocol_version=2)):
            (reduced_order,) = self.connect_client(10).state_images[1].orders
        self.assertEqual(reduced_order, order._replace(side=Side.SELL, instructions=OrderInstructions()))

    def test_stop_order_has_its_protection_price_and_is_a_limit_order_to_a_released_client(self) -> None:
        instructions = OrderInstructions(order_type=OrderType.STOP, stop_price=Decimal(109), display_quantity=2)
        cache = OrderCache()
        client = self.connect_client(10, ClientOptions(cache=cache))
        submit_stop = partial(
            client.submit_order, venue="ALPHA", account="ACCOUNT10", symbol="SYM1", side=Side.BUY, quantity=5
        )
        with self.assertRaisesRegex(ValueError, "conflicts with order_type STOP"):
            submit_stop(price=1, instructions=instructions)
        order_id = submit_stop(instructions=instructions)
        event = wait_for_event(client, EventType.ACCEPTED)
        assert event.order is not None
        self.assertEqual((event.order.price, event.order.instructions), (parse_price("110"), instructions))

        def find_image_order() -> OpenOrder:
            observer = self.connect_client(10, ClientOptions(is_observer=True))
            return next(order for order in observer.state_images[1].orders if order.order_id == order_id)

        order = find_image_order()
        self.assertEqual((order.price, order.instructions), (parse_price("110"), instructions))
        with patch("rakestone._connection.Handshake", partial(Handshake, protocol_version=4)):
            reduced_order = find_image_order()
        self.assertEqual(reduced_order, order._replace(instructions=OrderInstructions()))
        client.cancel_order(venue="ALPHA", orig_client_order_id=order_id)
        wait_for_event(client, EventType.CANCELED)

    def test_invalid_order_names_its_cause(self) -> None:
        client = self.connect_client(1)
        submit_buy(client, price="125")
        cause = wait_for_event(client, EventType.DENIED).describe_cause()
        self.assertEqual(cause, "price 125 is above the band's top 110")

    def test_observer_key_only_observes(self) -> None:
        trader = self.connect_client(1)
        key = Key.read(self.cluster.directory / "keys/observer-1.key")
        configuration = dataclasses.replace(trader.configuration, key=key)
        with GatewayClient(configuration) as client, self.assertRaisesRegex(ClientTerminatedError, "only observe"):
            poll_until(client, len)
        trader.cancel_all()
        wait_for_event(trader, EventType.ACKED)
        with GatewayClient(configuration, ClientOptions(is_observer=True, resume_points={})) as observer:
            wait_for_event(observer, EventType.ACKED)

    def test_observer_key_receives_the_orders_and_times_of_a_cache(self) -> None:
        trader = self.connect_client(1, ClientOptions(cache=OrderCache()))
        image_order_id = submit_buy(trader)
        wait_for_event(trader, EventType.ACCEPTED)
        key_path = self.cluster.directory / "keys/observer-1.key"
        options = ClientOptions(is_observer=True)
        with GatewayClient.connect(self.cluster.configuration_path, 1, options, TIMEOUT_S, key_path) as observer:
            submit_buy(trader, price="101")
            expected = poll_until(trader, lambda events: any(event.type is EventType.FILLED for event in events))
            trader.replace_order(venue="ALPHA", orig_client_order_id=image_order_id, quantity=20, price=960_000)
            expected += poll_until(trader, lambda events: any(event.type is EventType.REPLACED for event in events))
            trader.cancel_order(venue="ALPHA", orig_client_order_id=image_order_id)
            expected += poll_until(trader, lambda events: any(event.type is EventType.CANCELED for event in events))
            observed = poll_until(observer, lambda events: len(events) >= len(expected))

        self.assertEqual([event.order for event in observed], [event.order for event in expected])
        for event, expected_event in zip(observed, expected, strict=True):
            self.assertIsNotNone(event.order)
            self.assertAlmostEqual(event.wall_clock_ns, expected_event.wall_clock_ns, delta=10**9)

    def test_failover_after_crash_loses_and_repeats_nothing(self) -> None:
        self.addCleanup(self.cluster.start_nodes)
        self.verify_failover(2, self.cluster.find_primary_pid(), signal.SIGKILL)

    def test_failover_after_freeze_loses_and_repeats_nothing(self) -> None:
        primary_pid = self.cluster.find_primary_pid()
        self.addCleanup(self.cluster.start_nodes)
        self.addCleanup(os.kill, primary_pid, signal.SIGCONT)
        self.verify_failover(3, primary_pid, signal.SIGSTOP)

    def test_retry_returns_the_original_denial_and_other_fields_conflict(self) -> None:
        client = self.connect_client(4)
        submit_buy(client, 1, quantity=100_001)
        denial = wait_for_event(client, EventType.DENIED)
        self.assertEqual(
            (denial.reason, denial.limit_amount, denial.requested_amount), (Reason.ORDER_LIMIT, 100_000, 100_001)
        )
        submit_buy(client, 1, quantity=100_001)
        self.assertEqual(wait_for_event(client, EventType.DENIED), denial._replace(sequence=0))
        submit_buy(client, 1, quantity=1)
        self.assertEqual(wait_for_event(client, EventType.ID_CONFLICT).client_order_id, 1)
        self.assertEqual(client.pending_count, 0)

    def test_new_instance_supersedes_the_old_one_and_starts_from_a_state_image(self) -> None:
        old_client = self.connect_client(5)
        submit_buy(old_client, 1, price="100.05", quantity=1)
        wait_for_event(old_client, EventType.FILLED)
        submit_buy(old_client, 2)
        old_client.replace_order(venue="ALPHA", orig_client_order_id=2, quantity=20, price=parse_price("96"))
        self.assertEqual(wait_for_event(old_client, EventType.REPLACED).order_id, 2)

        client = self.connect_client(5)
        image = client.state_images[1]
        self.assertEqual(
            image.orders, [OpenOrder(2, 3, 20, 0, parse_price("96"), "ACCOUNT5", "SYM1", 1, Side.BUY, TimeInForce.DAY)]
        )
        self.assertEqual(image.positions, [Position("ACCOUNT5", "SYM1", 1)])
        self.assertEqual(client.cancel_order(venue="ALPHA", orig_client_order_id=2), 4)
        self.assertEqual(wait_for_event(client, EventType.CANCELED).client_order_id, 3)
        with self.assertRaisesRegex(ClientTerminatedError, "SESSION_SUPERSEDED"):
            poll_until(old_client, lambda _: False)

    def test_resumed_instance_receives_the_events_that_it_missed(self) -> None:
        client = self.connect_client(6)
        submit_buy(client)
        wait_for_event(client, EventType.ACCEPTED)
        resume_points = client.resume_points
        client.cancel_all()
        expected_events = poll_until(client, lambda events: len(events) >= 2)

        resumed_client = self.connect_client(6, ClientOptions(resume_points=resume_points))
        self.assertEqual(resumed_client.resume_points, resume_points)
        self.assertEqual(poll_until(resumed_client, lambda events: len(events) >= 2), expected_events)

    def test_observer_sees_cancel_on_disconnect(self) -> None:
        client = self.connect_client(7, ClientOptions(cancel_on_disconnect_ms=100))
        observer = self.connect_client(7, ClientOptions(is_observer=True))
        submit_buy(client)
        wait_for_event(client, EventType.ACCEPTED)
        client.close()
        self.assertEqual(wait_for_event(observer, EventType.CANCELED).reason, Reason.STRATEGY_DISCONNECTED)

    def test_expired_send_deadline_denies_the_order(self) -> None:
        client = self.connect_client(8)
        client.submit_order(
            venue="ALPHA",
            account="ACCOUNT8",
            symbol="SYM1",
            side=Side.SELL,
            quantity=1,
            price=parse_price("105"),
            send_deadline_ns=1,
        )
        self.assertEqual(wait_for_event(client, EventType.DENIED).reason, Reason.SEND_DEADLINE)

    def test_strategy_that_misses_the_primary_trades_through_a_standby(self) -> None:
        configuration = ClientConfiguration.read(self.cluster.configuration_path, 9)
        silent_server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        addresses = list(configuration.addresses[1])
        addresses[self.cluster.find_primary_id()] = silent_server.getsockname()
        client = self.enterContext(GatewayClient(dataclasses.replace(configuration, addresses={1: addresses})))
        poll_until(client, lambda _: client.is_ready)

        client_order_id = submit_buy(client)

        self.assertEqual(wait_for_event(client, EventType.ACCEPTED).client_order_id, client_order_id)

    def test_order_with_an_old_creation_time_is_denied(self) -> None:
        client = self.connect_client(8)
        client.submit_order(
            venue="ALPHA",
            account="ACCOUNT8",
            symbol="SYM1",
            side=Side.SELL,
            quantity=1,
            price=parse_price("105"),
            creation_time_ns=time.monotonic_ns() - 5 * 10**9,
        )
        self.assertEqual(wait_for_event(client, EventType.DENIED).reason, Reason.ORDER_TOO_OLD)

    def test_wrong_secret_is_refused(self) -> None:
        configuration = ClientConfiguration.read(self.cluster.configuration_path, 9)
        wrong_key = dataclasses.replace(configuration.key, secret=bytes(32))
        client = self.enterContext(GatewayClient(dataclasses.replace(configuration, key=wrong_key)))
        with self.assertRaisesRegex(ClientTerminatedError, "REFUSED"):
            poll_until(client, lambda _: False)
