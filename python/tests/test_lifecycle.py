"""Closing, signals and forks, against scripted replicas."""

import itertools
import multiprocessing
import signal
import sys
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from types import FrameType
from unittest import mock

from rakestone import (
    ClientTerminatedError,
    DeniedRequestsWarning,
    DiscardedOrdersWarning,
    Event,
    UnansweredRequestsWarning,
)
from session_fixture import SessionTestCase
from support import submit_buy


@contextmanager
def raise_signal_at_call(signal_number: int, call_index: int) -> Iterator[Callable[[], bool]]:
    """Raise a signal at one of the calls where CPython runs handlers. The yielded function says whether it did."""
    call_count = 0

    def count_call(frame: FrameType, event: str, argument: object) -> None:
        nonlocal call_count
        if event in ("call", "c_return") and frame.f_globals["__name__"].startswith("rakestone"):
            call_count += 1
            if call_count == call_index + 1:
                signal.raise_signal(signal_number)

    sys.setprofile(count_call)
    try:
        yield lambda: call_count > call_index
    finally:
        sys.setprofile(None)


class LifecycleTest(SessionTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.primary = self.connect_client()
        self.wait_for_round_trip(self.promote_replica(3, epoch=3))

    def install_handler(self, signal_number: int, handler: Callable[[int, FrameType | None], object]) -> None:
        self.addCleanup(signal.signal, signal_number, signal.signal(signal_number, handler))

    def wait_for_request(self, request_id: int) -> None:
        self.wait_until(lambda _: request_id in self.primary.request_ids)

    def trade_with_signal_at_every_call(self, signal_number: int) -> None:
        """Assert that each request is sent once, each event is delivered once, and the connection stays open."""
        events: list[Event] = []
        for call_index in itertools.count():
            self.wait_for_request(submit_buy(self.client))
            acked_count = len(self.primary.request_ids)
            for sequence in range(len(events) + 1, acked_count + 1):
                self.primary.send_ack(sequence, self.primary.request_ids[sequence - 1])
            with raise_signal_at_call(signal_number, call_index) as was_raised, suppress(KeyboardInterrupt, SystemExit):
                submit_buy(self.client)
                events += self.client.poll(1)
            if len(events) < acked_count:
                events += self.wait_until(len)
            self.assertEqual([event.sequence for event in events], list(range(1, acked_count + 1)))
            if not was_raised():
                break
        self.wait_for_round_trip(self.primary)
        self.assertEqual(self.primary.request_ids, list(range(1, len(events) + self.client.pending_count + 1)))
        self.assertEqual(self.primary.connection_count, 1)

    def test_keyboard_interrupt_loses_no_request_or_event(self) -> None:
        self.install_handler(signal.SIGINT, signal.default_int_handler)
        self.trade_with_signal_at_every_call(signal.SIGINT)
        self.assertIs(signal.getsignal(signal.SIGINT), signal.default_int_handler)

    def test_exit_from_a_sigterm_handler_loses_no_request_or_event(self) -> None:
        self.install_handler(signal.SIGTERM, lambda *_: sys.exit())
        self.trade_with_signal_at_every_call(signal.SIGTERM)

    def test_signal_handler_can_send_a_request(self) -> None:
        def send_request(*_: object) -> None:
            submit_buy(self.client)
            self.client.flush()

        self.install_handler(signal.SIGTERM, send_request)
        self.trade_with_signal_at_every_call(signal.SIGTERM)

    def test_unexpected_exception_during_io_terminates_the_client(self) -> None:
        self.primary.send_ack(1, 1)
        with mock.patch("rakestone._wire.decode_event", side_effect=MemoryError), self.assertRaises(MemoryError):
            self.wait_until(len)
        self.assert_termination("CLOSED: MemoryError")

    def test_close_sends_queued_requests_and_keeps_their_answers(self) -> None:
        request_id = submit_buy(self.client)
        self.primary.send_ack(1, request_id)
        self.assertEqual(self.client.close(), [])
        self.primary.poll()
        self.assertEqual(self.primary.request_ids, [request_id])
        self.assertEqual([event.client_order_id for event in self.client.poll()], [request_id])

    def test_close_reports_unanswered_requests(self) -> None:
        request_id = self.client.cancel_all()
        with self.assertWarnsRegex(UnansweredRequestsWarning, "1 unanswered requests"):
            self.assertEqual(self.client.close(timeout_s=0.002), [request_id])

    def test_close_reports_an_undelivered_denial(self) -> None:
        request_id = submit_buy(self.client)
        self.primary.send_conflict(request_id)
        with self.assertWarnsRegex(DeniedRequestsWarning, f"ID_CONFLICT for client order ID {request_id},"):
            self.client.close()

    def test_exception_discards_unsent_orders_but_sends_cancels(self) -> None:
        sent_id = submit_buy(self.client)
        self.client.flush()
        submit_buy(self.client)
        self.client.replace_order(venue="ALPHA", orig_client_order_id=sent_id, quantity=5, price=1)
        cancel_id = self.client.cancel_order(venue="ALPHA", orig_client_order_id=sent_id)
        self.primary.send_ack(1, sent_id)
        self.primary.send_ack(2, cancel_id)
        with self.assertWarnsRegex(DiscardedOrdersWarning, r"\[2, 3]"), suppress(KeyError), self.client:
            raise KeyError
        self.primary.poll()
        self.assertEqual((self.primary.request_ids, self.client.pending_count), ([sent_id, cancel_id], 0))

    def test_child_process_cannot_use_or_disturb_the_client(self) -> None:
        def run_child() -> None:
            with self.client, self.assertRaisesRegex(ClientTerminatedError, "belongs to the parent process"):
                submit_buy(self.client)

        request_id = submit_buy(self.client)
        child = multiprocessing.get_context("fork").Process(target=run_child)
        with warnings.catch_warnings(action="ignore", category=DeprecationWarning):  # A resolver thread may exist.
            child.start()
        child.join()
        self.assertEqual(child.exitcode, 0)
        self.wait_for_round_trip(self.primary)
        self.assertEqual((self.primary.request_ids, self.primary.connection_count), ([request_id], 1))
