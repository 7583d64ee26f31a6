"""The requests and the I/O that the blocking client and the asyncio client share."""

import os
import selectors
import time
import warnings
import weakref
from collections import deque
from collections.abc import Callable, Collection, Iterator, MutableSequence
from contextlib import contextmanager, suppress
from decimal import Decimal
from struct import Struct

from . import _wire
from ._cached_orders import CachedOrders
from ._clock import CLOCK
from ._day_end import DayEnd
from ._rule_queries import RuleQuery
from ._session import GroupSession
from ._signals import call_uninterrupted
from ._tls import load_trusted_certificates
from ._wire import MessageType, encode_frame, encode_name
from .configuration import ClientConfiguration, Route
from .errors import (
    BackPressureError,
    ClientTerminatedError,
    DeniedRequestsWarning,
    DiscardedOrdersWarning,
    UnansweredRequestsWarning,
)
from .instructions import NO_INSTRUCTIONS, OrderInstructions, apply_scale
from .messages import Event, EventType, Order, Side, StateImage, TerminationReason, TimeInForce
from .options import ClientOptions, ResumePoint, require_integer
from .prices import DEFAULT_SCALE, Scale, convert_price, convert_quantity

TIMER_INTERVAL_S = 0.02
_CALLER_STACK_LEVEL = 4
"""Skips the generator, contextlib and the public method."""

_clients: "weakref.WeakSet[BaseClient]" = weakref.WeakSet()


class BaseClient:
    _event_queue_type: type[list[Event]] | type[deque[Event]] = list

    def __init__(self, configuration: ClientConfiguration, options: ClientOptions | None = None) -> None:
        """Create a client without waiting for its logons."""
        self.configuration = configuration
        self._options = options or ClientOptions()
        trusted_certificates = load_trusted_certificates(configuration)
        self._selector = selectors.DefaultSelector()
        self._undelivered_events: MutableSequence[Event] = self._event_queue_type()
        self._sessions = {
            group_id: GroupSession(
                group_id, configuration, self._options, self._selector, self._undelivered_events, trusted_certificates
            )
            for group_id in configuration.addresses
        }
        if self._options.cache:
            streams = {group_id: session.stream for group_id, session in self._sessions.items()}
            self._options.cache.attach_streams(configuration, streams)
        self._day_end = DayEnd(self._sessions.values())
        self._highest_client_order_id = 0
        self._termination: ClientTerminatedError | None = None
        _clients.add(self)

    @property
    def is_ready(self) -> bool:
        """Whether every group can take requests now. Otherwise requests wait in the pending list."""
        return all(session.is_ready for session in self._sessions.values())

    @property
    def pending_count(self) -> int:
        return sum(len(session.pending) for session in self._sessions.values())

    @property
    def state_images(self) -> dict[int, StateImage]:
        """The state images that have arrived, by group ID."""
        return {
            group_id: image for group_id, session in self._sessions.items() if (image := session.stream.state_image)
        }

    @property
    def resume_points(self) -> dict[int, ResumePoint]:
        """The value of `ClientOptions.resume_points` that continues after the events that `poll` has returned."""
        return {group_id: session.get_resume_point() for group_id, session in self._sessions.items()}

    def describe_status(self) -> str:
        return "\n".join(session.describe_status() for session in self._sessions.values())

    def submit_order(
        self,
        *,
        venue: str,
        account: str,
        symbol: str,
        side: Side,
        quantity: int | Decimal,
        price: int | Decimal | None = None,
        scale: Scale | None = None,
        time_in_force: TimeInForce = TimeInForce.DAY,
        instructions: OrderInstructions = NO_INSTRUCTIONS,
        send_deadline_ns: int = 0,
        creation_time_ns: int | None = None,
        client_order_id: int | None = None,
    ) -> int:
        """Queue a new order. `quantity` and `price` are Decimals, or integers in the scale.

        The scale is `scale` or `instructions.scale`, and must be the symbol's: see `query_rules`.
        A market or stop order, whose type is in `instructions`, has no `price`.
        `send_deadline_ns` is Unix time, or 0 for the default.
        The gateway measures the order's age from `creation_time_ns`, a value of `time.monotonic_ns()`; by default now.
        """
        if scale is not None:
            instructions = apply_scale(instructions, scale)
        quantity_units = convert_quantity("quantity", quantity, instructions.scale)
        if (price is None) is (not instructions.encoded or instructions.order_type.has_limit_price):
            raise ValueError(f"price {price!r} conflicts with order_type {instructions.order_type.name}")
        price_units = 0 if price is None else convert_price(price, instructions.scale)
        require_integer("send_deadline_ns", send_deadline_ns, 0)
        route = self._get_route(venue)
        if type(side) is not Side or type(time_in_force) is not TimeInForce:
            side, time_in_force = Side(side), TimeInForce(time_in_force)
        terms = (venue, account, symbol, side, time_in_force, quantity_units, price_units)
        suffix = (instructions.encoded,) if instructions.encoded else ()
        return self._queue_request(
            (self._sessions[route.group_id],),
            lambda orders, order_id: orders.add_order(Order(order_id, order_id, *terms, instructions=instructions)),
            MessageType.NEW_ORDER,
            _wire.get_order_layout(len(instructions.encoded)) if suffix else _wire.NEW_ORDER,
            client_order_id,
            quantity_units,
            price_units,
            send_deadline_ns,
            encode_name("account", account),
            encode_name("symbol", symbol),
            route.venue_id,
            side,
            time_in_force | _wire.INSTRUCTIONS_FLAG if suffix else time_in_force,
            _resolve_creation_time(creation_time_ns),
            *suffix,
        )

    def cancel_order(self, *, venue: str, orig_client_order_id: int, client_order_id: int | None = None) -> int:
        """Queue a cancel. `venue` is the order's venue, which selects the group."""
        require_integer("orig_client_order_id", orig_client_order_id, 1)
        session = self._sessions[self._get_route(venue).group_id]
        target_id = session.pending.resolve_target(orig_client_order_id)
        return self._queue_request(
            (session,),
            lambda orders, request_id: orders.add_amendment(request_id, target_id),
            MessageType.CANCEL_ORDER,
            _wire.CANCEL_ORDER,
            client_order_id,
            target_id,
        )

    def replace_order(
        self,
        *,
        venue: str,
        orig_client_order_id: int,
        quantity: int | Decimal,
        price: int | Decimal,
        scale: Scale = DEFAULT_SCALE,
        creation_time_ns: int | None = None,
        client_order_id: int | None = None,
    ) -> int:
        """Queue a replace. `quantity` is the new total, including what has filled. `scale` is the symbol's.

        The `price` of a market or stop order's replace must be 0 or the order's protection price.
        """
        require_integer("orig_client_order_id", orig_client_order_id, 1)
        quantity_units = convert_quantity("quantity", quantity, scale)
        price_units = convert_price(price, scale)
        suffix = (scale.code,) if scale.code else ()
        session = self._sessions[self._get_route(venue).group_id]
        target_id = session.pending.resolve_target(orig_client_order_id)
        return self._queue_request(
            (session,),
            lambda orders, request_id: orders.add_amendment(request_id, target_id, quantity_units),
            MessageType.REPLACE_ORDER,
            _wire.REPLACE_ORDER_WITH_SCALE if suffix else _wire.REPLACE_ORDER,
            client_order_id,
            target_id,
            quantity_units,
            price_units,
            _resolve_creation_time(creation_time_ns),
            *suffix,
        )

    def cancel_all(self, *, client_order_id: int | None = None) -> int:
        """Queue a cancel of all the strategy's orders. Each group answers it."""
        return self._queue_request(
            self._sessions.values(), None, MessageType.CANCEL_ALL, _wire.CANCEL_ALL, client_order_id
        )

    def discard_unsent_orders(self) -> list[int]:
        """Remove the queued new orders and replaces that have never been sent, and return their IDs.

        Cancels, and retries of pending requests, stay. A request that names a removed replace is sent with that
        replace's target.
        """
        return call_uninterrupted(
            lambda: [key for session in self._sessions.values() for key in session.discard_unsent_orders()]
        )

    def flush(self) -> None:
        """Send the queued requests that the sockets accept without blocking."""
        for session in self._sessions.values():
            if session.pending.has_unsent_request:
                call_uninterrupted(self._update_sessions, self._flush_sessions)
                return

    def _start_rule_query(self, venue: str, symbol: str) -> RuleQuery:
        self._require_open()
        query = self._sessions[self._get_route(venue).group_id].rule_queries.add_query(symbol)
        self._handle_queued_request()
        return query

    def _is_connect_complete(self) -> bool:
        """A group can refuse the logon for a day that has ended, while another has sent its last events of that day."""
        has_day_ended = self._termination and self._termination.reason is TerminationReason.WRONG_TRADING_DAY
        if has_day_ended and self._undelivered_events:
            return True
        return all(session.stream.has_started for session in self._sessions.values())

    def _list_pending_ids(self) -> list[int]:
        return sorted({key for session in self._sessions.values() for key in session.pending.request_ids})

    def _handle_queued_request(self) -> None:
        """A subclass can schedule a flush here."""

    @contextmanager
    def _discard_orders_on_error(self, exception_type: type[BaseException] | None) -> Iterator[None]:
        discarded_ids = self.discard_unsent_orders() if exception_type and self._termination is None else []
        yield
        if discarded_ids:
            warnings.warn(DiscardedOrdersWarning(discarded_ids), stacklevel=_CALLER_STACK_LEVEL)

    @contextmanager
    def _close_afterwards(self) -> Iterator[None]:
        """Enclose the wait for the last answers."""
        was_open = self._termination is None
        try:
            self.flush()
            yield
        finally:
            call_uninterrupted(self._terminate, ClientTerminatedError(TerminationReason.CLOSED, "the client is closed"))
            if was_open and (request_ids := self._list_pending_ids()):
                warnings.warn(UnansweredRequestsWarning(request_ids), stacklevel=_CALLER_STACK_LEVEL)
        denials = [
            event for event in self._undelivered_events if event.type in (EventType.DENIED, EventType.ID_CONFLICT)
        ]
        if denials and was_open:
            warnings.warn(DeniedRequestsWarning(denials), stacklevel=_CALLER_STACK_LEVEL)

    def _run_io(self, timeout_s: float) -> None:
        select_time_s = time.monotonic()
        try:
            ready_keys = self._selector.select(timeout_s)
        except (OSError, ValueError):
            if self._termination is None:
                raise
            return  # A signal handler has closed the client.

        def exchange_frames() -> None:
            for key, _ in ready_keys:
                key.data.handle_readiness(time.monotonic())
            self._day_end.raise_if_complete(select_time_s)
            for session in self._sessions.values():
                session.run_timers(select_time_s)
            self._flush_sessions()

        call_uninterrupted(self._update_sessions, exchange_frames)

    def _flush_sessions(self) -> None:
        for session in self._sessions.values():
            session.flush()

    def _update_sessions(self, update: Callable[[], None]) -> None:
        """An exception may leave `update` incomplete, so it terminates the client."""
        try:
            if self._termination is None:
                update()
        except ClientTerminatedError as error:
            self._terminate(error)
        except BaseException as error:
            termination = ClientTerminatedError(TerminationReason.CLOSED, f"{error!r} aborted the client's I/O")
            termination.__cause__ = error
            self._terminate(termination)
            raise

    def _get_route(self, venue: str) -> Route:
        route = self.configuration.routes.get(venue)
        if route is None:
            raise ValueError(f"venue must be one of {', '.join(self.configuration.routes)}, but is {venue!r}")
        return route

    def _select_request_id(self, client_order_id: int | None) -> int:
        if client_order_id is None:
            highest_id = self._highest_client_order_id
            for session in self._sessions.values():
                if not session.stream.has_started:
                    raise RuntimeError(
                        f"client_order_id is required before the first logon to group {session.group_id}"
                    )
                highest_id = max(highest_id, session.stream.highest_client_order_id)
            client_order_id = highest_id + 1
        require_integer("client_order_id", client_order_id, 1)
        return client_order_id

    def _queue_request(
        self,
        sessions: Collection[GroupSession],
        update_cache: Callable[[CachedOrders, int], None] | None,
        message_type: MessageType,
        layout: Struct,
        client_order_id: int | None,
        *fields: object,
    ) -> int:
        def add_request() -> int:
            self._require_open()
            if self._options.is_observer:
                raise RuntimeError("an observer cannot send requests")
            request_id = self._select_request_id(client_order_id)
            frame = encode_frame(message_type, layout.pack(request_id, *fields))
            pending_limit = self._options.max_pending_requests
            is_cancel = message_type in (MessageType.CANCEL_ORDER, MessageType.CANCEL_ALL)
            if is_cancel:
                # The reserve keeps a flood of orders from blocking their cancels.
                pending_limit += pending_limit // 8
            for session in sessions:
                if len(session.pending) >= pending_limit or (session.needs_back_pressure and not is_cancel):
                    raise BackPressureError(f"group {session.group_id} has {len(session.pending)} pending requests")
            for session in sessions:
                session.pending.add_request(request_id, frame)
                if client_order_id is not None and message_type is MessageType.NEW_ORDER:
                    session.has_chosen_order_id = True
                if session.stream.cache and update_cache:
                    update_cache(session.stream.cache.orders, request_id)
            self._highest_client_order_id = max(self._highest_client_order_id, request_id)
            self._handle_queued_request()
            return request_id

        return call_uninterrupted(add_request)

    def _require_open(self) -> None:
        if self._termination is not None:
            raise self._termination.with_traceback(None)

    def _terminate(self, error: ClientTerminatedError) -> None:
        if self._termination is None:
            self._termination = error
            for session in self._sessions.values():
                session.close()
            self._selector.close()

    def _close_in_child_process(self) -> None:
        # The parent shares the epoll instance. Closing the selector first keeps the parent's sockets registered.
        with suppress(OSError):  # A kqueue descriptor is not inherited.
            self._selector.close()
        self._undelivered_events.clear()
        detail = "the client belongs to the parent process; create a new client after a fork"
        self._terminate(ClientTerminatedError(TerminationReason.CLOSED, detail))


def _close_inherited_clients() -> None:
    for client in _clients:
        client._close_in_child_process()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_inherited_clients)


def _resolve_creation_time(creation_time_ns: int | None) -> int:
    if creation_time_ns is None:
        return CLOCK.read_time_ns()
    now_ns = time.monotonic_ns()
    require_integer("creation_time_ns (a value of time.monotonic_ns())", creation_time_ns, -(2**63), now_ns)
    return CLOCK.convert_earlier_time(creation_time_ns)
