"""The session rules, against scripted replicas."""

from fake_replica import TRADING_DAY, encode_ack
from rakestone import (
    BackPressureError,
    ClientOptions,
    Position,
    ResumePoint,
    Side,
    TerminationReason,
    _wire,
)
from rakestone._wire import MessageType
from session_fixture import SessionTestCase
from support import submit_buy


class SessionTest(SessionTestCase):
    def test_failover_resends_unanswered_requests_in_order_after_replay(self) -> None:
        old_primary = self.connect_client()
        for client_order_id in (7, 5, 6):
            submit_buy(self.client, client_order_id)
        self.wait_until(lambda _: old_primary.request_ids == [7, 5, 6])

        new_primary = self.promote_replica(1, epoch=4, last_sequence=1)
        submit_buy(self.client, 8)
        self.wait_for_round_trip(new_primary)
        self.assertEqual(new_primary.request_ids, [])

        new_primary.send_ack(1, 7)
        self.wait_for_round_trip(new_primary)
        self.assertEqual(new_primary.request_ids, [5, 6, 8])
        instance_id = old_primary.logons[0][1]
        self.assertEqual(new_primary.logons, [(4, instance_id, 1, 0, TRADING_DAY, 0, 0)])

    def test_resume_point_carries_the_journal_generation(self) -> None:
        old_primary = self.connect_client(ClientOptions(resume_points={1: ResumePoint(TRADING_DAY, 0, 7)}))
        self.assertEqual(old_primary.stated_generations, [7])

        new_primary = self.replicas[1]
        new_primary.announce_epoch(4)
        self.wait_until(lambda _: new_primary.logons)
        new_primary.send_frame(MessageType.JOURNAL_GENERATION, _wire.JOURNAL_GENERATION.pack(8))
        new_primary.accept_logon()
        self.wait_for_round_trip(new_primary)
        self.assertEqual(self.client.resume_points[1].journal_generation, 8)

    def test_order_beyond_the_send_window_is_not_shed(self) -> None:
        primary = self.connect_client()
        primary.send_frame(MessageType.SEND_WINDOW, (1).to_bytes(4, "little"))
        self.wait_for_round_trip(primary)
        for client_order_id in (5, 6):
            submit_buy(self.client, client_order_id)
        self.wait_for_round_trip(primary)
        self.assertEqual(primary.request_ids, [5, 6])

    def test_sixteen_pending_send_windows_refuse_orders_but_no_cancel(self) -> None:
        primary = self.connect_client()
        primary.send_frame(MessageType.SEND_WINDOW, _wire.SEND_WINDOW.pack(1))
        self.wait_for_round_trip(primary)
        for client_order_id in range(1, 17):
            submit_buy(self.client, client_order_id)
        with self.assertRaises(BackPressureError):
            submit_buy(self.client, 17)
        self.client.cancel_all(client_order_id=17)

        self.wait_for_round_trip(self.promote_replica(1, epoch=4))
        submit_buy(self.client, 18)

    def test_deposed_primary_is_ignored(self) -> None:
        old_primary = self.connect_client()
        new_primary = self.promote_replica(1, epoch=4)
        new_primary.announce_epoch(0)
        old_primary.announce_epoch(0)
        old_primary.announce_epoch(3)
        old_primary.send_ack(1, 1)
        self.assertEqual(self.wait_for_round_trip(old_primary), [])
        self.assertEqual(len(old_primary.logons), 1)

    def test_not_primary_ends_only_the_logon_of_its_epoch(self) -> None:
        primary = self.connect_client()
        primary.send_logout(2, _wire.LOGOUT_NOT_PRIMARY)
        primary.announce_epoch(3)
        self.wait_for_round_trip(primary)
        self.assertEqual(len(primary.logons), 1)

        primary.send_logout(3, _wire.LOGOUT_NOT_PRIMARY)
        self.wait_until(lambda _: len(primary.logons) == 2)

    def test_replayed_outcome_does_not_answer_an_unsent_request(self) -> None:
        self.connect_client()
        primary = self.promote_replica(1, epoch=4, last_sequence=1)
        submit_buy(self.client, 9)
        primary.send_ack(1, 9)
        self.wait_for_round_trip(primary)
        self.assertEqual((primary.request_ids, self.client.pending_count), ([9], 1))

    def test_partial_state_image_is_discarded(self) -> None:
        old_primary = self.connect_client(ClientOptions())
        old_primary.send_frame(MessageType.IMAGE_POSITION, _wire.IMAGE_POSITION.pack(1, b"A", b"X"))
        self.wait_for_round_trip(old_primary)
        new_primary = self.promote_replica(1, epoch=4, last_sequence=40)
        new_primary.send_frame(MessageType.IMAGE_POSITION, _wire.IMAGE_POSITION.pack(2, b"A", b"X"))
        new_primary.send_frame(MessageType.IMAGE_END)
        self.wait_until(lambda _: self.client.state_images)
        self.assertEqual(self.client.state_images[1].positions, [Position("A", "X", 2)])
        self.assertEqual(self.client.resume_points[1], ResumePoint(TRADING_DAY, 40))

    def test_requests_are_routed_by_venue_and_cancel_all_reaches_every_group(self) -> None:
        alpha_primary = self.connect_client()
        bravo_primary = self.promote_replica(3, epoch=3)
        submit_buy(self.client, 1)
        submit_buy(self.client, 2, venue="BRAVO")
        self.client.cancel_all(client_order_id=3)
        self.wait_for_round_trip(bravo_primary)
        self.assertEqual((alpha_primary.request_ids, bravo_primary.request_ids), ([1, 3], [2, 3]))

    def test_full_group_refuses_cancel_all_without_queuing_it_elsewhere(self) -> None:
        self.create_client(ClientOptions(max_pending_requests=1))
        submit_buy(self.client, 1, venue="BRAVO")
        with self.assertRaises(BackPressureError):
            self.client.cancel_all(client_order_id=2)
        self.assertEqual(self.client.pending_count, 1)

    def test_cancels_have_an_eighth_more_slots_than_orders(self) -> None:
        self.create_client(ClientOptions(max_pending_requests=8))
        for client_order_id in range(1, 9):
            submit_buy(self.client, client_order_id)
        with self.assertRaises(BackPressureError):
            submit_buy(self.client, 9)
        self.client.cancel_all(client_order_id=9)
        with self.assertRaises(BackPressureError):
            self.client.cancel_all(client_order_id=10)

    def test_invalid_request_names_the_parameter_and_queues_nothing(self) -> None:
        self.create_client()
        with self.assertRaisesRegex(ValueError, "venue must be one of ALPHA, BRAVO, but is 'ECHO'"):
            submit_buy(self.client, 1, venue="ECHO")
        with self.assertRaisesRegex(ValueError, r"price must be an integer .* but is 95\.5"):
            self.client.replace_order(venue="ALPHA", orig_client_order_id=1, quantity=1, price=95.5)  # type: ignore[arg-type]
        with self.assertRaisesRegex(ValueError, "symbol must be 1 to 24"):
            self.client.submit_order(
                venue="ALPHA", account="A", symbol="X" * 25, side=Side.BUY, quantity=1, price=1, client_order_id=1
            )
        with self.assertRaisesRegex(RuntimeError, "client_order_id is required before the first logon"):
            submit_buy(self.client)
        self.assertEqual(self.client.pending_count, 0)

    def test_frame_is_reassembled_from_single_bytes(self) -> None:
        primary = self.connect_client()
        frame = encode_ack(1, 77)
        for value in frame[:-1]:
            primary.send_bytes(bytes([value]))
            self.assertEqual(self.client.poll(), [])
        primary.send_bytes(frame[-1:])
        self.assertEqual(self.wait_until(len)[0].client_order_id, 77)

    def test_silent_connection_is_replaced(self) -> None:
        primary = self.connect_client()
        primary.is_silent = True
        self.wait_until(lambda _: primary.connection_count > 1)
        primary.is_silent = False
        self.wait_for_round_trip(primary)
        self.assertEqual(len(primary.logons), 2)

    def test_sequence_gap_terminates_the_client(self) -> None:
        self.connect_client().send_ack(2, 1)
        self.assert_termination("PROTOCOL_ERROR: group 1 sent sequence 2 after 0")

    def test_truncated_event_terminates_the_client(self) -> None:
        self.connect_client().send_frame(MessageType.ORDER_EVENT, bytes(51))
        self.assert_termination("PROTOCOL_ERROR: group 1 sent malformed message type 23")

    def test_events_before_a_final_logout_are_delivered(self) -> None:
        primary = self.connect_client()
        primary.send_ack(1, 1)
        primary.send_logout(3, TerminationReason.KEY_REVOKED)
        self.assertEqual(self.wait_until(len)[0].sequence, 1)
        self.assert_termination("KEY_REVOKED")

    def test_second_refusal_terminates_the_client(self) -> None:
        self.replicas[0].refusal = b"wrong cluster"
        self.create_client()
        self.wait_until(lambda _: self.replicas[0].connection_count > 2)
        self.replicas[1].refusal = b"wrong cluster"
        self.replicas[1].disconnect()
        self.assert_termination("REFUSED: wrong cluster")

    def test_replica_with_another_secret_gets_no_logon(self) -> None:
        replica = self.replicas[0]
        replica.secret = bytes(32)
        replica.epoch = 3
        self.create_client()
        self.wait_until(lambda _: replica.connection_count > 1)
        self.assertEqual(replica.logons, [])
        self.assertIn("failed authentication", self.client.describe_status())

    def test_allocated_id_is_above_the_ids_of_every_group(self) -> None:
        self.replicas[3].highest_client_order_id = 41
        self.wait_for_round_trip(self.connect_client())
        with self.assertRaisesRegex(RuntimeError, "before the first logon to group 2"):
            submit_buy(self.client, venue="ALPHA")
        self.wait_for_round_trip(self.promote_replica(3, epoch=3))
        self.assertEqual(submit_buy(self.client, venue="ALPHA"), 42)
