"""An observer's order while a larger replace is pending, and after a correction."""

import unittest

from rakestone import Event, EventType, Reason, Side, TimeInForce, _wire
from rakestone._observed_orders import ObservedOrders
from rakestone._wire import MessageType


class ObservedReplaceTest(unittest.TestCase):
    def setUp(self) -> None:
        self.observed = ObservedOrders({1: "ALPHA"})

    def test_filled_order_stays_open_until_its_larger_replace_is_rejected(self) -> None:
        self.apply_ack(1, quantity=7, order_id=0)
        replace_ack = self.apply_ack(2, quantity=20, order_id=1)

        fill = self.observed.apply_event(replace_ack._replace(type=EventType.FILLED, client_order_id=1, quantity=7))
        reject = self.observed.apply_event(replace_ack._replace(type=EventType.REPLACE_REJECTED))

        self.assertEqual([event.order and event.order.status.name for event in (fill, reject)], ["WORKING", "FILLED"])
        self.assertEqual(replace_ack.quantity, 0)

    def test_fill_with_a_negated_id_changes_no_order_and_only_a_correction_has_one(self) -> None:
        ack = self.apply_ack(1, quantity=7, order_id=0)
        fill = ack._replace(type=EventType.FILLED, client_order_id=-1, quantity=4)

        self.assertEqual(self.observed.apply_event(fill._replace(reason=Reason.CORRECTION)).order, ack.order)
        self.assertIsNone(self.observed.apply_event(fill._replace(reason=Reason.PREVIOUS_DAY)).order)

    def apply_ack(self, request_id: int, quantity: int, order_id: int) -> Event:
        layout = _wire.EVENT_LAYOUTS[MessageType.NAMED_ACK_EVENT]
        fields = layout.pack(request_id, 1, 1, request_id, quantity, 0, 1, EventType.ACKED, 0, order_id)
        body = fields[:-2] + bytes((Side.BUY, TimeInForce.DAY))
        ack = _wire.decode_event(1, MessageType.NAMED_ACK_EVENT, body)
        self.observed.add_request(ack, body)
        return self.observed.apply_event(ack)
