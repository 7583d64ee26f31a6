"""One group's halts and limits. Each logon repeats them all, and only the differences become events."""

from collections.abc import Mapping

from . import _wire
from ._wire import MessageType
from .messages import AccountLimits, Event, EventType, Halt, HaltScope, Reason, ScopeLimit

NOTICE_TYPES = frozenset(
    {MessageType.HALT_NOTICE, MessageType.LIMITS_NOTICE, MessageType.SCOPE_LIMIT_NOTICE, MessageType.RISK_STATUS_END}
)
_SCOPE_LIMIT_NAMES = ("max_orders_per_second", "max_open_notional", "max_denials_per_second", "max_identical_orders")


class RiskStatus:
    def __init__(self, group_id: int, venue_names: Mapping[int, str]) -> None:
        self.wall_clock_offset_ns = 0
        self._group_id = group_id
        self._venue_names = venue_names
        self._halts: set[Halt] = set()
        self._unconfirmed_halts: set[Halt] = set()
        """The halts of the previous logon that the current one has not repeated yet."""
        self._limits_by_account: dict[str, AccountLimits] = {}
        self._scope_limits: dict[tuple[int, int], int] = {}

    def is_halted(self, venue: str, account: str, symbol: str) -> bool:
        if not self._halts or venue not in self._venue_names.values():
            return False
        targets = {HaltScope.VENUE: venue, HaltScope.ACCOUNT: account, HaltScope.SYMBOL: symbol}
        return any(Halt(scope, targets.get(scope, "")) in self._halts for scope in HaltScope)

    def begin_logon(self) -> None:
        self._unconfirmed_halts = set(self._halts)

    def apply_notice(self, message_type: int, body: bytes) -> list[Event]:
        if message_type == MessageType.HALT_NOTICE:
            name, venue_id, scope, is_halted = _wire.HALT_NOTICE.unpack(body)
            target = self._venue_names.get(venue_id) if scope == HaltScope.VENUE else _wire.decode_name(name)
            return [] if target is None else self._set_halted(Halt(HaltScope(scope), target), is_halted)
        if message_type == MessageType.LIMITS_NOTICE:
            limits = _wire.decode_limits(body)
            is_change = self._limits_by_account.get(limits.account) != limits
            self._limits_by_account[limits.account] = limits
            return [self._create_event(EventType.LIMITS_CHANGED, limits)] if is_change else []
        if message_type == MessageType.SCOPE_LIMIT_NOTICE:
            return self._set_scope_limit(*_wire.SCOPE_LIMIT_NOTICE.unpack(body))
        (self.wall_clock_offset_ns,) = _wire.RISK_STATUS_END.unpack(body)
        return [event for halt in sorted(self._unconfirmed_halts) for event in self._set_halted(halt, False)]

    def _set_halted(self, halt: Halt, is_halted: bool) -> list[Event]:
        self._unconfirmed_halts.discard(halt)
        if (halt in self._halts) == is_halted:
            return []
        self._halts ^= {halt}
        return [self._create_event(EventType.HALTED if is_halted else EventType.RESUMED, halt)]

    def _set_scope_limit(self, amount: int, scope: int, type_index: int) -> list[Event]:
        if type_index >= len(_SCOPE_LIMIT_NAMES) or self._scope_limits.get((scope, type_index), -1) == amount:
            return []
        self._scope_limits[scope, type_index] = amount
        limit = ScopeLimit(HaltScope(scope), _SCOPE_LIMIT_NAMES[type_index], amount if amount >= 0 else None)
        return [self._create_event(EventType.LIMITS_CHANGED, limit)]

    def _create_event(self, event_type: EventType, notice: Halt | AccountLimits | ScopeLimit) -> Event:
        return Event(self._group_id, 0, 0, 0, 0, 0, 0, 0, event_type, Reason.NONE, notice=notice)
