"""The strategy's interface to the gateway."""

import math
import time
from os import PathLike
from typing import Self

from ._base_client import TIMER_INTERVAL_S, BaseClient
from ._paths import SLOW_POLL_INTERVAL_S
from .configuration import ClientConfiguration
from .messages import Event
from .options import ClientOptions
from .prices import TradingRules

MIN_FAILOVER_TIMEOUT_S = 0.01
"""A rare poll waits this long for a path to the primary, or each round trip of the handshakes would take one poll."""


class GatewayClient(BaseClient):
    """One instance of one strategy. It is not thread-safe, and does its I/O only in `poll`, `flush` and `close`.

    A request method queues the request and returns its client order ID. The client sends the request, across
    failovers, until `poll` has returned its answer. Passing a used `client_order_id` makes the request a retry.
    """

    _poll_end_time_s = math.inf

    @classmethod
    def connect(
        cls,
        configuration_path: str | PathLike[str],
        strategy_id: int,
        options: ClientOptions | None = None,
        timeout_s: float = 10.0,
        key_path: str | PathLike[str] | None = None,
    ) -> Self:
        """Return a client that has logged on to every group or holds an ended day's events, or raise TimeoutError."""
        client = cls(ClientConfiguration.read(configuration_path, strategy_id, key_path), options)
        deadline_s = time.monotonic() + timeout_s
        try:
            while not client._is_connect_complete():
                client._require_open()
                if time.monotonic() > deadline_s:
                    raise TimeoutError(f"no logon within {timeout_s} s: {client.describe_status()}")
                client._run_io(TIMER_INTERVAL_S)
        except BaseException:
            client.close()
            raise
        return client

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        """After an exception the unsent new orders and replaces are discarded, and the cancels are still sent."""
        with self._discard_orders_on_error(exception_type):
            self.close()

    def poll(self, timeout_s: float = 0.0) -> list[Event]:
        """Send queued requests, and return the next events, waiting up to `timeout_s` for one.

        Raises ClientTerminatedError only after it has returned every event received before the termination.
        """
        start_time_s = time.monotonic()
        if start_time_s - self._poll_end_time_s > SLOW_POLL_INTERVAL_S and any(
            session.is_waiting_for_path for session in self._sessions.values()
        ):
            timeout_s = max(timeout_s, MIN_FAILOVER_TIMEOUT_S)
        deadline_s = start_time_s + timeout_s
        self.flush()
        while not self._undelivered_events:
            self._require_open()
            self._run_io(min(deadline_s - time.monotonic(), TIMER_INTERVAL_S))
            if self._termination is None and time.monotonic() >= deadline_s:
                break
        self._poll_end_time_s = time.monotonic()
        # CPython runs signal handlers only at calls and loops, so none can raise between the removal and the return.
        events = [*self._undelivered_events]
        del self._undelivered_events[:]
        return events

    def query_rules(self, venue: str, symbol: str, timeout_s: float = 10.0) -> TradingRules | None:
        """Return a symbol's scale, tick sizes and lot size in the group of `venue`, or None if it is unknown.

        Raises TimeoutError without an answer. The next `poll` returns the events that arrive meanwhile.
        """
        query = self._start_rule_query(venue, symbol)
        deadline_s = time.monotonic() + timeout_s
        while not query.is_done and time.monotonic() < deadline_s:
            self._require_open()
            self._run_io(TIMER_INTERVAL_S)
        return query.get_result()

    def close(self, timeout_s: float = 5.0) -> list[int]:
        """Wait up to `timeout_s` for the answers to pending requests, then close the connections. Orders stay working.

        Returns the IDs of the requests whose outcome is unknown. Unless the client had already terminated, it also
        reports them with an UnansweredRequestsWarning. `poll` still returns the events that arrived meanwhile; a
        DeniedRequestsWarning reports the denials among them.
        """
        deadline_s = time.monotonic() + timeout_s
        with self._close_afterwards():
            while self._termination is None and self.pending_count and time.monotonic() < deadline_s:
                self._run_io(TIMER_INTERVAL_S)
        return self._list_pending_ids()
