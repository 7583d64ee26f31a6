"""One group's queries for the rules of symbols. Each logon sends the unanswered ones again."""

from dataclasses import dataclass

from . import _wire
from ._connection import ReplicaConnection
from ._wire import MessageType
from .prices import TickRange, TradingRules, decode_scale

_MIN_PROTOCOL_VERSION = 5


@dataclass
class RuleQuery:
    symbol: str
    is_sent: bool = False
    is_done: bool = False
    is_supported: bool = True
    rules: TradingRules | None = None

    def get_result(self) -> TradingRules | None:
        if not self.is_done:
            raise TimeoutError(f"the query for symbol {self.symbol!r} has no answer")
        if not self.is_supported:
            raise NotImplementedError("the gateway's release has only the default scale, and answers no query")
        return self.rules


class RuleQueries:
    def __init__(self) -> None:
        self.unanswered: dict[str, RuleQuery] = {}

    def add_query(self, symbol: str) -> RuleQuery:
        _wire.encode_name("symbol", symbol)
        return self.unanswered.setdefault(symbol, RuleQuery(symbol))

    def mark_all_unsent(self) -> None:
        for query in self.unanswered.values():
            query.is_sent = False

    def send_queries(self, connection: ReplicaConnection) -> None:
        for query in list(self.unanswered.values()):
            if connection.protocol_version < _MIN_PROTOCOL_VERSION:
                query.is_done, query.is_supported = True, False
                del self.unanswered[query.symbol]
            elif not query.is_sent and connection.free_capacity > 0:
                body = _wire.SYMBOL_QUERY.pack(_wire.encode_name("symbol", query.symbol))
                connection.write(_wire.encode_frame(MessageType.SYMBOL_QUERY, body))
                query.is_sent = True

    def apply_answer(self, body: bytes) -> None:
        symbol, tick_size, lot_size, scale_code = _wire.SYMBOL_RULES.unpack_from(body)
        tick_table = tuple(map(TickRange._make, _wire.TICK_RANGE.iter_unpack(body[_wire.SYMBOL_RULES.size :])))
        if query := self.unanswered.pop(_wire.decode_name(symbol), None):
            query.is_done = True
            query.rules = TradingRules(decode_scale(scale_code), tick_size, lot_size, tick_table) if tick_size else None
