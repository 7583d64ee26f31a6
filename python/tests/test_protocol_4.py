"""The frames that protocol version 4 adds for a trading client with a cache."""

from rakestone import ClientOptions, OrderCache, Side, TimeInForce, _wire
from rakestone._wire import MessageType
from session_fixture import SessionTestCase


class Protocol4Test(SessionTestCase):
    def setUp(self) -> None:
        """Order 1 has the superseded replace 2, the current ID 3 and the pending replace 4."""
        super().setUp()
        self.cache = OrderCache()
        self.create_client(ClientOptions(cache=self.cache))
        self.primary = self.replicas[0]
        self.primary.epoch = 3
        self.wait_until(lambda _: self.primary.logons)
        for start_time_ns, offset_ns in ((0, 100), (50, 900)):
            self.primary.send_frame(
                MessageType.WALL_CLOCK_OFFSET, _wire.WALL_CLOCK_OFFSET.pack(start_time_ns, offset_ns)
            )
        self.primary.accept_logon()
        self.primary.send_frame(MessageType.RISK_STATUS_END, _wire.RISK_STATUS_END.pack(900))
        self.primary.send_frame(
            MessageType.IMAGE_ORDER, _wire.IMAGE_ORDER.pack(1, 3, 10, 0, 5, b"A", b"X", 1, Side.BUY, TimeInForce.DAY)
        )
        for replace_id, is_pending, quantity in ((4, True, 20), (3, False, 0), (2, False, 0)):
            body = _wire.IMAGE_REPLACE.pack(1, replace_id, is_pending, quantity)
            self.primary.send_frame(MessageType.IMAGE_REPLACE, body)
        self.primary.send_frame(MessageType.IMAGE_END)
        self.wait_until(lambda _: self.client.state_images)

    def test_cache_finds_an_order_by_the_replaces_of_its_image(self) -> None:
        (order,) = self.cache.list_open_orders()
        self.assertEqual([self.cache.find_order(request_id) for request_id in range(1, 5)], [order] * 4)
        self.assertEqual(order.pending_request_count, 1)

    def test_event_from_before_an_outage_gets_the_offset_of_its_time(self) -> None:
        self.primary.send_ack(1, 9)
        (event,) = self.wait_until(len)
        self.assertEqual(event.wall_clock_ns, event.journal_time_ns + 100)

    def test_standby_gets_a_reply_to_its_clock_probe(self) -> None:
        standby = self.replicas[1]
        self.wait_for_round_trip(standby)
        standby.send_frame(MessageType.CLOCK_PROBE, _wire.CLOCK_PROBE.pack(77))
        self.wait_for_round_trip(standby)
        self.assertEqual(standby.request_ids, [77])
