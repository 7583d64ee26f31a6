"""Symbols with their own decimals, at a FIX venue."""

import asyncio
import pickle
import tempfile
import unittest
from decimal import Decimal
from functools import partial
from pathlib import Path
from unittest.mock import patch

from cluster_fixture import ClusterTestCase
from rakestone import (
    AsyncGatewayClient,
    ClientOptions,
    ClientTerminatedError,
    EventType,
    OrderCache,
    OrderInstructions,
    OrderType,
    Position,
    Scale,
    Side,
    TickRange,
    TimeInForce,
    TradingRules,
)
from rakestone._handshake import Handshake
from rakestone._own_positions import OwnPositions
from rakestone.instructions import apply_scale
from support import TIMEOUT_S, wait_for_event

SYMBOLS = """\
symbol,reference_price,tick_size,lot_size,price_decimals,quantity_decimals,tick_table
EURUSD,1.08496,0.00001,1,5,,
BTC,60000,0.01,0.001,2,8,61000:5
"""
BITCOIN_SCALE = Scale(2, 8)


class ScaleTest(unittest.TestCase):
    def test_instructions_convert_their_amounts_in_their_own_scale(self) -> None:
        instructions = OrderInstructions(
            order_type=OrderType.STOP, stop_price=Decimal("0.5"), display_quantity=Decimal("0.001"), scale=BITCOIN_SCALE
        )
        self.assertEqual((instructions.stop_price, instructions.display_quantity), (50, 100_000))
        with self.assertRaisesRegex(ValueError, "instructions.scale is"):
            apply_scale(OrderInstructions(display_quantity=1), BITCOIN_SCALE)

    def test_own_position_follows_a_change_of_the_scale(self) -> None:
        positions = OwnPositions([Position("A", "BTC", 3)], {})
        positions.add_quantity("A", "BTC", 1, BITCOIN_SCALE)
        self.assertEqual(positions.quantities["A", "BTC"], 300_000_001)


class ScaleClusterTest(ClusterTestCase):
    @classmethod
    def setUpClass(cls) -> None:
        symbols_path = Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "symbols.csv"
        symbols_path.write_text(SYMBOLS)
        cls.cluster_options = (f"--symbols-file={symbols_path}", "--venue-protocol=fix")
        super().setUpClass()

    def test_client_learns_the_rules_of_a_symbol(self) -> None:
        expected_rules = TradingRules(BITCOIN_SCALE, 1, 100_000, (TickRange(6_100_000, 500),))
        client = self.connect_client(1)
        self.assertEqual(client.query_rules("ALPHA", "BTC"), expected_rules)
        self.assertIsNone(client.query_rules("ALPHA", "UNLISTED"))
        self.assertEqual([expected_rules.get_tick_size(price) for price in (6_099_999, 6_100_000)], [1, 500])

        async def query_rules() -> TradingRules | None:
            path = self.cluster.configuration_path
            async with await AsyncGatewayClient.connect(path, 2, timeout_s=TIMEOUT_S) as async_client:
                return await async_client.query_rules("ALPHA", "BTC")

        self.assertEqual(asyncio.run(query_rules()), expected_rules)

    def test_fractional_quantity_trades_through_the_cache(self) -> None:
        cache = OrderCache()
        client = self.connect_client(3, ClientOptions(cache=cache))
        submit_buy = partial(
            client.submit_order, venue="ALPHA", account="ACCOUNT3", symbol="BTC", side=Side.BUY, scale=BITCOIN_SCALE
        )
        submit_buy(quantity=Decimal("0.001"), price=Decimal(60000), time_in_force=TimeInForce.FOK)
        fill = wait_for_event(client, EventType.FILLED)
        self.assertEqual((fill.decimal_quantity, fill.decimal_price, fill.venue_id), (Decimal("0.001"), 60000, 0))

        order_id = submit_buy(quantity=Decimal("0.003"), price=Decimal(59000))
        client.replace_order(
            venue="ALPHA",
            orig_client_order_id=order_id,
            quantity=Decimal("0.002"),
            price=Decimal("58000.99"),
            scale=BITCOIN_SCALE,
        )
        order = wait_for_event(client, EventType.REPLACED).order
        assert order is not None
        self.assertEqual((order.decimal_quantity, order.decimal_price), (Decimal("0.002"), Decimal("58000.99")))

        image = self.connect_client(3, ClientOptions(is_observer=True)).state_images[1]
        self.assertEqual(image.orders[0].instructions.scale, BITCOIN_SCALE)
        self.assertEqual((image.positions, image.scales), ([("ACCOUNT3", "BTC", 100_000)], {"BTC": BITCOIN_SCALE}))
        checkpoint = pickle.loads(pickle.dumps(cache.create_checkpoint()))
        self.assertEqual((checkpoint.positions, checkpoint.scales), (image.positions, image.scales))

    def test_ack_states_its_protection_price_in_the_scale(self) -> None:
        client = self.connect_client(6)
        submit_stop = partial(
            client.submit_order,
            venue="ALPHA",
            account="ACCOUNT6",
            symbol="BTC",
            side=Side.BUY,
            quantity=Decimal("0.001"),
            instructions=OrderInstructions(order_type=OrderType.STOP, stop_price=Decimal(65000), scale=BITCOIN_SCALE),
        )
        order_id = submit_stop()
        live_ack = wait_for_event(client, EventType.ACKED)
        submit_stop(client_order_id=order_id)
        retry_ack = wait_for_event(client, EventType.ACKED)
        self.assertEqual(retry_ack.sequence, 0)
        client.close()
        replayed_ack = wait_for_event(self.connect_client(6, ClientOptions(resume_points={})), EventType.ACKED)

        for ack in (live_ack, retry_ack, replayed_ack):
            self.assertEqual((ack.decimal_price, ack.scale, ack.venue_id), (66000, BITCOIN_SCALE, 0))

    def test_denial_states_its_amounts_in_the_scale(self) -> None:
        client = self.connect_client(4)
        submit_buy = partial(client.submit_order, venue="ALPHA", account="ACCOUNT4", symbol="BTC", side=Side.BUY)
        submit_buy(quantity=1, price=Decimal(60000))
        self.assertIn("quantity_decimals=8", wait_for_event(client, EventType.DENIED).describe_cause())
        submit_buy(quantity=Decimal("0.0015"), price=Decimal(60000), scale=BITCOIN_SCALE)
        self.assertEqual(
            wait_for_event(client, EventType.DENIED).describe_cause(),
            "quantity 0.0015 is not a multiple of the lot size 0.001",
        )

    def test_released_protocol_never_sees_an_amount_in_another_scale(self) -> None:
        use_version_4 = patch("rakestone._connection.Handshake", partial(Handshake, protocol_version=4))
        with use_version_4:
            old_client = self.connect_client(5)
            old_client.submit_order(
                venue="ALPHA", account="ACCOUNT5", symbol="EURUSD", side=Side.BUY, quantity=1, price=108_000
            )
            self.assertEqual(wait_for_event(old_client, EventType.DENIED).scale, Scale())
            with self.assertRaises(NotImplementedError):
                old_client.query_rules("ALPHA", "EURUSD")
            old_client.close()

        client = self.connect_client(5)
        client.submit_order(
            venue="ALPHA", account="ACCOUNT5", symbol="EURUSD", side=Side.BUY, quantity=1, price=108_000, scale=Scale(5)
        )
        wait_for_event(client, EventType.ACCEPTED)
        with use_version_4, self.assertRaisesRegex(ClientTerminatedError, "decimals"):
            self.connect_client(5, ClientOptions(is_observer=True))
