"""The strategy's interface to the gateway, for asyncio."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from os import PathLike
from typing import Self

from ._base_client import TIMER_INTERVAL_S, BaseClient
from .configuration import ClientConfiguration
from .errors import ClientTerminatedError
from .messages import Event, TerminationReason
from .options import ClientOptions
from .prices import TradingRules

MAX_UNDELIVERED_EVENT_COUNT = 16_384
"""With this many events waiting, an observer or an initial replay suspends its I/O. It loses none."""

EVENT_QUEUE_CAPACITY = 1_000_000
"""A client that trades keeps reading, for its heartbeats and its cache. It terminates with this many events waiting."""


class AsyncGatewayClient(BaseClient):
    """As `GatewayClient`, but the event loop does the I/O, so heartbeats continue while the strategy awaits anything.

    The requests of one pass of the loop leave together, in the next pass.
    """

    _event_queue_type = deque[Event]

    def __init__(self, configuration: ClientConfiguration, options: ClientOptions | None = None) -> None:
        """Create a client on the running loop, without waiting for its logons."""
        self._loop = asyncio.get_running_loop()
        super().__init__(configuration, options)
        self._progress = asyncio.Event()
        self._is_flush_scheduled = self._is_reading = False
        self._can_suspend_io = self._options.is_observer or self._options.resume_points is not None
        self._is_bounded = True
        """False while a method waits for frames that only more reading can deliver."""
        self._selector_descriptor: int = self._selector.fileno()  # type: ignore[attr-defined,unused-ignore]
        self._next_timer_time_s = self._loop.time()
        self._timer: asyncio.Handle = self._loop.call_soon(self._handle_timer)

    @classmethod
    async def connect(
        cls,
        configuration_path: str | PathLike[str],
        strategy_id: int,
        options: ClientOptions | None = None,
        timeout_s: float = 10.0,
        key_path: str | PathLike[str] | None = None,
    ) -> Self:
        """Return a client that has logged on to every group or holds an ended day's events, or raise TimeoutError."""
        client = cls(ClientConfiguration.read(configuration_path, strategy_id, key_path), options)
        client._is_bounded = False
        try:
            await client._wait_until(client._is_connect_complete, timeout_s)
            if not client._is_connect_complete():
                client._require_open()
                raise TimeoutError(f"no logon within {timeout_s} s: {client.describe_status()}")
        except BaseException:
            await client.close()
            raise
        client._is_bounded = True
        return client

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        """After an exception the unsent new orders and replaces are discarded, and the cancels are still sent."""
        with self._discard_orders_on_error(exception_type):
            await self.close()

    async def __aiter__(self) -> AsyncIterator[Event]:
        """Yield each event until `close`. Any other termination raises ClientTerminatedError after the last event."""
        while True:
            # Waiting events alone would never return control to the loop, which sends requests and heartbeats.
            if self._is_flush_scheduled or self._loop.time() >= self._next_timer_time_s:
                await asyncio.sleep(0)
            if not self._undelivered_events:
                await self._wait_until(lambda: bool(self._undelivered_events), None)
            if self._undelivered_events:
                event = self._undelivered_events[0]
                del self._undelivered_events[0]
                yield event
            elif self._termination is not None:
                if self._termination.reason is TerminationReason.CLOSED and self._termination.__cause__ is None:
                    return
                self._require_open()

    async def poll(self, timeout_s: float | None = None) -> list[Event]:
        """Return the next events, waiting up to `timeout_s` for one. Canceling the call loses no event."""
        await self._wait_until(lambda: bool(self._undelivered_events), timeout_s)
        if not self._undelivered_events:
            self._require_open()
        events = list(self._undelivered_events)
        self._undelivered_events.clear()
        return events

    async def query_rules(self, venue: str, symbol: str, timeout_s: float = 10.0) -> TradingRules | None:
        """As `GatewayClient.query_rules`."""
        query = self._start_rule_query(venue, symbol)
        await self._wait_until(lambda: query.is_done, timeout_s)
        if not query.is_done:
            self._require_open()
        return query.get_result()

    async def close(self, timeout_s: float = 5.0) -> list[int]:
        """As `GatewayClient.close`."""
        self._is_bounded = False
        with self._close_afterwards():
            await self._wait_until(lambda: not self.pending_count, timeout_s)
        return self._list_pending_ids()

    async def _wait_until(self, condition: Callable[[], bool], timeout_s: float | None) -> None:
        """Also returns at the timeout, and when the client terminates."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while self._termination is None and not condition():
                    self._progress.clear()
                    await self._progress.wait()

    def _handle_timer(self) -> None:
        self._next_timer_time_s = self._loop.time() + TIMER_INTERVAL_S
        self._timer = self._loop.call_at(self._next_timer_time_s, self._handle_timer)
        self._handle_readiness()

    def _handle_readiness(self) -> None:
        event_count = len(self._undelivered_events) if self._is_bounded else 0
        self._can_suspend_io &= self._options.is_observer or not self.is_ready
        if event_count >= EVENT_QUEUE_CAPACITY and not self._can_suspend_io:
            error = ClientTerminatedError(
                TerminationReason.CLOSED, f"{event_count} events are unread; consume them with poll or async for"
            )
            error.__cause__ = BufferError(f"the event queue has a capacity of {EVENT_QUEUE_CAPACITY}")
            self._terminate(error)
        is_suspended = self._can_suspend_io and event_count >= MAX_UNDELIVERED_EVENT_COUNT
        self._set_reading(not is_suspended and self._termination is None)
        if self._is_reading:
            self._run_io(0)
            self._progress.set()

    def _set_reading(self, is_reading: bool) -> None:
        if is_reading and not self._is_reading:
            self._loop.add_reader(self._selector_descriptor, self._handle_readiness)
        elif self._is_reading and not is_reading:
            self._loop.remove_reader(self._selector_descriptor)
        self._is_reading = is_reading

    def _handle_queued_request(self) -> None:
        self._can_suspend_io = False
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._run_scheduled_flush)

    def _run_scheduled_flush(self) -> None:
        self._is_flush_scheduled = False
        self.flush()

    def _terminate(self, error: ClientTerminatedError) -> None:
        self._timer.cancel()
        self._set_reading(False)
        self._progress.set()
        super()._terminate(error)

    def _close_in_child_process(self) -> None:
        self._is_reading = False  # The parent shares the loop's epoll instance, so its reader must stay registered.
        super()._close_in_child_process()
