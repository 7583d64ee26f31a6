"""The causes of the denials by limits, in the words of the Java client."""

import unittest

from rakestone import Event, EventType, Reason


def describe_denial(reason: Reason, limit: int, used: int, requested: int, *, is_notional: bool = False) -> str:
    return Event(
        1, 1, 1, 0, 1, 0, 0, 0, EventType.DENIED, reason, 0, limit, used, requested, is_notional
    ).describe_cause()


class DenialCauseTest(unittest.TestCase):
    def test_notional_amounts_are_prices(self) -> None:
        self.assertEqual(
            describe_denial(Reason.FIRM_LIMIT, 30_000, 25_000, 10_000, is_notional=True),
            "the firm's open notional 2.5 plus 1 exceeds max_open_notional 3",
        )
        self.assertEqual(
            describe_denial(Reason.SELF_TRADE, 950_000, 0, 940_000, is_notional=True),
            "price 94 crosses the account's own order at 95",
        )

    def test_other_amounts_are_counts(self) -> None:
        self.assertEqual(describe_denial(Reason.ORDER_LIMIT, 5, 0, 6), "quantity 6 exceeds max_order_quantity 5")
        self.assertEqual(
            describe_denial(Reason.REDUCE_ONLY, 0, -40, 41),
            "the account is reduce-only, and quantity 41 exceeds the 40 left to reduce",
        )
        self.assertEqual(
            describe_denial(Reason.STRATEGY_RATE_LIMIT, 2, 2, 1), "the strategy has reached its max_orders_per_second 2"
        )

    def test_required_limits_have_causes(self) -> None:
        self.assertEqual(
            describe_denial(Reason.NOTIONAL_LIMIT, 30_000, 25_000, 10_000, is_notional=True),
            "gross notional 2.5 plus 1 exceeds max_gross_notional 3",
        )
        self.assertEqual(
            describe_denial(Reason.POSITION_LIMIT, 150, 110, 100),
            "position with working orders 110 plus 100 exceeds this side's limit 150",
        )
        self.assertEqual(
            describe_denial(Reason.RATE_LIMIT, 2, 2, 1), "the account has reached its max_orders_per_second 2"
        )

    def test_reason_without_a_description_has_no_cause(self) -> None:
        self.assertEqual(describe_denial(Reason.HALTED, 0, 0, 0), "")
