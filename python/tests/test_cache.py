"""The cache and the asyncio client, against real gateway and venue processes."""

import asyncio
import itertools
import pickle
import subprocess
import sys
import time
import unittest
from datetime import UTC, datetime, timedelta
from decimal import Decimal, localcontext
from pathlib import Path
from unittest import mock

from local_cluster import LocalCluster, run_command, start_cluster
from rakestone import (
    AccountLimits,
    AsyncGatewayClient,
    ClientOptions,
    ClientTerminatedError,
    Event,
    EventType,
    GatewayClient,
    Halt,
    HaltScope,
    Order,
    OrderCache,
    OrderStatus,
    PositionCheckpoint,
    Reason,
    ResumePoint,
    ScopeLimit,
    Side,
    TimeInForce,
    to_decimal,
)
from rakestone._cached_orders import CachedOrders
from rakestone.prices import convert_price
from support import TIMEOUT_S, poll_until, submit_buy, wait_for_event


class CachedOrdersTest(unittest.TestCase):
    def setUp(self) -> None:
        self.orders = CachedOrders()
        self.add_order(1)
        self.apply_event(EventType.ACKED, 1)

    def add_order(self, order_id: int) -> None:
        self.orders.add_order(Order(order_id, order_id, "ALPHA", "MAIN", "XYZ", Side.BUY, TimeInForce.DAY, 10, 5))

    def apply_event(self, event_type: EventType, request_id: int, quantity: int = 0, sequence: int = 1) -> None:
        order_id = 1 if event_type is EventType.REPLACED else 0
        event = Event(1, sequence, 0, 0, request_id, quantity, 5, 0, event_type, Reason.NONE, order_id=order_id)
        self.orders.apply_event(event)

    def list_remaining_quantities(self) -> list[int]:
        return [order.remaining_quantity for order in self.orders.list_open_orders()]

    @mock.patch("rakestone._cached_orders.RETAINED_ID_COUNT", 3)
    def test_long_replace_chain_keeps_its_first_and_its_latest_ids(self) -> None:
        for request_id in range(2, 11):
            self.orders.add_amendment(request_id, request_id - 1)
            self.apply_event(EventType.ACKED, request_id)
            self.apply_event(EventType.REPLACED, request_id, 20)
        self.assertEqual(list(filter(self.orders.find_order, range(11))), [1, 7, 8, 9, 10])

    def test_filled_order_stays_open_until_its_larger_replace_is_rejected(self) -> None:
        self.orders.add_amendment(2, 1, 20)
        self.apply_event(EventType.ACKED, 2)
        self.apply_event(EventType.FILLED, 1, 10)
        self.assertEqual(self.list_remaining_quantities(), [0])
        self.apply_event(EventType.REPLACE_REJECTED, 2)
        self.assertEqual(self.list_remaining_quantities(), [])

    def test_replace_that_is_confirmed_after_its_fill_reopens_the_order(self) -> None:
        self.orders.add_amendment(2, 1)
        self.apply_event(EventType.ACKED, 2)
        self.apply_event(EventType.FILLED, 2, 12)
        self.assertEqual(self.list_remaining_quantities(), [])
        self.apply_event(EventType.REPLACED, 2, 20)
        self.apply_event(EventType.BUSTED, 2, 12)
        self.assertEqual(self.list_remaining_quantities(), [8])

    def test_answer_to_a_used_id_opens_no_order_and_ends_none(self) -> None:
        for answer_type in (EventType.ACKED, EventType.ID_CONFLICT, EventType.DENIED):
            for order_id in (1, 7):
                self.add_order(order_id)
                self.apply_event(answer_type, order_id, sequence=0)
            self.assertEqual([order.order_id for order in self.orders.list_open_orders()], [1])


class DecimalPriceTest(unittest.TestCase):
    def test_conversion_is_exact_at_any_context_precision(self) -> None:
        with localcontext(prec=2):
            self.assertEqual(convert_price(Decimal("123456.789100")), 1234567891)
            self.assertEqual(convert_price(Decimal("1E+2")), 1_000_000)
            self.assertEqual(str(to_decimal(1234567891)), "123456.7891")

    def test_inexact_price_is_refused(self) -> None:
        for text in ("1.00001", "NaN", "Infinity", "1E+30", "1E+999999999"):
            with self.subTest(text), self.assertRaisesRegex(ValueError, "price"):
                convert_price(Decimal(text))


class CacheClusterTest(unittest.IsolatedAsyncioTestCase):
    cluster: LocalCluster
    day_offsets = itertools.count(1)

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(start_cluster())

    def connect_client(self, strategy_id: int, cache: OrderCache) -> GatewayClient:
        options = ClientOptions(cache=cache)
        return self.enterContext(
            GatewayClient.connect(self.cluster.configuration_path, strategy_id, options, TIMEOUT_S)
        )

    async def connect_async_client(self, strategy_id: int, options: ClientOptions | None = None) -> AsyncGatewayClient:
        client = await AsyncGatewayClient.connect(self.cluster.configuration_path, strategy_id, options, TIMEOUT_S)
        return await self.enterAsyncContext(client)

    def run_admin_command(self, command: str) -> None:
        run_command(*command.split(), "--config", self.cluster.configuration_path)

    def roll_day(self) -> None:
        self.run_admin_command("day close --yes")
        self.run_admin_command(f"day open --date {datetime.now(UTC).date() + timedelta(days=next(self.day_offsets))}")

    def test_fill_after_a_replace_has_its_order_and_time(self) -> None:
        client = self.connect_client(2, OrderCache())
        order_id = submit_buy(client)
        replace_id = client.replace_order(
            venue="ALPHA", orig_client_order_id=order_id, quantity=25, price=Decimal("100.5")
        )
        fill = wait_for_event(client, EventType.FILLED)
        terms = ("ALPHA", "ACCOUNT2", "SYM1", Side.BUY, TimeInForce.DAY, 25, 1_005_000)
        self.assertEqual(fill.order, Order(order_id, replace_id, *terms, 25, OrderStatus.FILLED))
        self.assertAlmostEqual(fill.wall_clock_ns / 1e9, time.time(), delta=TIMEOUT_S)

    def test_own_position_survives_restarts_and_a_day_roll(self) -> None:
        cache = OrderCache()
        client = self.connect_client(3, cache)
        checkpoint = pickle.dumps(cache.create_checkpoint())
        resting_id = submit_buy(client)
        submit_buy(client, price="100.5")
        wait_for_event(client, EventType.FILLED)
        self.run_admin_command("positions set --account ACCOUNT3 --symbol SYM1 --position 500 --booked-only")

        restarted_cache = OrderCache()
        client = self.connect_client(3, restarted_cache)
        self.assertEqual([order.order_id for order in restarted_cache.list_open_orders()], [resting_id])
        self.roll_day()
        with self.assertRaisesRegex(ClientTerminatedError, "WRONG_TRADING_DAY"):
            poll_until(client, lambda _: False)

        for next_cache in (restarted_cache, OrderCache(pickle.loads(checkpoint))):
            self.connect_client(3, next_cache)
            self.assertEqual(next_cache.get_position("ACCOUNT3", "SYM1"), 10)
            self.assertEqual(next_cache.get_account_position("ACCOUNT3", "SYM1"), 500)
            self.assertEqual(next_cache.list_open_orders(), [])

    def test_checkpoint_is_valid_until_a_later_day_with_trading_has_ended(self) -> None:
        self.roll_day()
        cache = OrderCache()
        client = self.connect_client(9, cache)
        checkpoints = [cache.create_checkpoint()]
        self.roll_day()
        with self.assertRaisesRegex(ClientTerminatedError, "WRONG_TRADING_DAY"):
            poll_until(client, lambda _: False)
        checkpoints.append(cache.create_checkpoint())
        client = self.connect_client(9, OrderCache())
        submit_buy(client, price="100.5")
        wait_for_event(client, EventType.FILLED)

        for checkpoint in checkpoints:
            cache = OrderCache(checkpoint)
            self.connect_client(9, cache)
            self.assertEqual(cache.get_position("ACCOUNT9", "SYM1"), 10)
        self.roll_day()
        for checkpoint in checkpoints:
            with self.assertRaisesRegex(ClientTerminatedError, "WRONG_TRADING_DAY"):
                self.connect_client(9, OrderCache(checkpoint))

    def test_checkpoint_after_the_last_event_is_refused(self) -> None:
        with self.assertRaisesRegex(ClientTerminatedError, "INVALID_SEQUENCE"):
            self.connect_client(4, OrderCache(PositionCheckpoint([], {1: ResumePoint(0, 999)})))

    def test_halt_resume_and_limit_change_become_events(self) -> None:
        cache = OrderCache()
        client = self.connect_client(5, cache)
        self.run_admin_command("halt --account ACCOUNT5")
        self.assertEqual(wait_for_event(client, EventType.HALTED).notice, Halt(HaltScope.ACCOUNT, "ACCOUNT5"))
        self.assertTrue(cache.is_halted("ALPHA", "ACCOUNT5", "SYM1"))
        self.run_admin_command("resume --account ACCOUNT5")
        wait_for_event(client, EventType.RESUMED)
        self.assertFalse(cache.is_halted("ALPHA", "ACCOUNT5", "SYM1"))
        self.run_admin_command("limits set --account ACCOUNT5 --max-order-quantity 7")
        notice = wait_for_event(client, EventType.LIMITS_CHANGED).notice
        assert isinstance(notice, AccountLimits)
        self.assertEqual(notice.limits["max_order_quantity"], 7)
        for text, limit in (("9", 9), ("none", None)):
            self.run_admin_command(f"limits set --strategy 5 --max-identical-orders {text}")
            notice = wait_for_event(client, EventType.LIMITS_CHANGED).notice
            self.assertEqual(notice, ScopeLimit(HaltScope.STRATEGY, "max_identical_orders", limit))

    def test_market_maker_quotes(self) -> None:
        command = [sys.executable, str(Path(__file__).parents[1] / "examples/market_maker.py")]
        output = subprocess.check_output(
            [*command, self.cluster.configuration_path, "20"], text=True, timeout=TIMEOUT_S
        )
        self.assertRegex(output, "(?s)ACCEPTED SELL SYM1.*REPLACED BUY SYM1")

    async def test_event_loop_sends_and_receives_without_a_poll(self) -> None:
        client = await self.connect_async_client(6)
        start_point = client.resume_points[1]
        request_ids = [client.cancel_all(), client.cancel_all()]
        async with asyncio.timeout(TIMEOUT_S):
            while client.pending_count:
                await asyncio.sleep(0.001)
        async for event in client:
            self.assertEqual(event.client_order_id, request_ids[0])
            break
        self.assertEqual(client.resume_points[1].sequence, start_point.sequence + 1)
        self.assertEqual(await client.close(), [])
        self.assertEqual([event.client_order_id async for event in client], request_ids[1:])

    async def test_full_event_queue_and_canceled_polls_lose_no_event(self) -> None:
        self.enterContext(mock.patch("rakestone.async_client.MAX_UNDELIVERED_EVENT_COUNT", 1))
        client = await self.connect_async_client(7)
        request_ids = []
        events: list[Event] = []
        for _ in range(20):
            request_ids.append(client.cancel_all())
            await asyncio.sleep(0.002)
        async with asyncio.timeout(TIMEOUT_S):
            while len(events) < len(request_ids):
                poll = asyncio.create_task(client.poll())
                await asyncio.sleep(0)
                if not poll.cancel():
                    events += poll.result()
        self.assertEqual([event.client_order_id for event in events], request_ids)

    async def test_supersession_ends_the_iteration_with_an_error(self) -> None:
        client = await self.connect_async_client(8)
        await self.connect_async_client(8)
        with self.assertRaisesRegex(ClientTerminatedError, "SESSION_SUPERSEDED"):
            await anext(aiter(client))
