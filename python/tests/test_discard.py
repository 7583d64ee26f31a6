"""Discarding unsent requests while order 1 is sent and unanswered."""

from rakestone import ClientOptions, OrderCache, OrderStatus, _wire
from rakestone._wire import MessageType
from session_fixture import SessionTestCase
from support import submit_buy


class DiscardTest(SessionTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.cache = OrderCache()
        self.primary = self.connect_client(ClientOptions(cache=self.cache))
        self.primary.send_frame(MessageType.RISK_STATUS_END, _wire.RISK_STATUS_END.pack(1))
        self.primary.send_frame(MessageType.IMAGE_END)
        submit_buy(self.client, 1)
        self.wait_until(lambda _: self.primary.request_ids)

    def replace_order(self, request_id: int, target_id: int) -> None:
        self.client.replace_order(
            venue="ALPHA", client_order_id=request_id, orig_client_order_id=target_id, quantity=5, price=1
        )

    def cancel_order(self, request_id: int, target_id: int) -> None:
        self.client.cancel_order(venue="ALPHA", client_order_id=request_id, orig_client_order_id=target_id)

    def test_retry_of_a_sent_order_is_not_discarded(self) -> None:
        submit_buy(self.client, 1)

        self.assertEqual(self.client.discard_unsent_orders(), [])

        self.primary.send_ack(1, 1)
        self.wait_until(len)
        self.assertEqual([order.status for order in self.cache.list_open_orders()], [OrderStatus.WORKING])

    def test_cancels_of_a_discarded_replace_name_its_order(self) -> None:
        self.replace_order(2, 1)
        self.replace_order(3, 2)
        self.cancel_order(4, 3)

        self.assertEqual(self.client.discard_unsent_orders(), [2, 3])
        self.cancel_order(5, 3)
        self.wait_for_round_trip(self.primary)

        self.assertEqual(self.primary.cancels, [(4, 1), (5, 1)])

    def test_reused_id_of_a_discarded_replace_names_the_new_request(self) -> None:
        self.replace_order(2, 1)
        self.client.discard_unsent_orders()

        submit_buy(self.client, 2)
        self.cancel_order(3, 2)
        self.wait_for_round_trip(self.primary)

        self.assertEqual(self.primary.cancels, [(3, 2)])
