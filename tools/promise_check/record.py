"""The record of one run. Times are `time.monotonic_ns()`, which is also the clock of the venues' ledgers."""

from dataclasses import dataclass, field
from typing import Any, NamedTuple

from rakestone import Event

SECOND_NS = 10**9
PRICE_SCALE = 10_000
BAND_TOP_PRICE = 110 * PRICE_SCALE
FIX_LOGON_TIMEOUT_NS = 5 * SECOND_NS
"""The longest time for which a FIX venue keeps the logon of a primary that has not closed its connection."""

ADDED_VENUE = "ADDED"
SYMBOLS = ("SYM1", "SYM2", "SYM3")


@dataclass
class Request:
    """A call of GatewayClient. Without `answer`, its instance ended at `answer_time_ns`."""

    day: int
    group_id: int
    client_order_id: int
    method: str
    arguments: dict[str, Any]
    send_time_ns: int
    answer: Event | None = None
    answer_time_ns: int = 0


class Receipt(NamedTuple):
    time_ns: int
    day: int
    event: Event


@dataclass
class StrategyRecord:
    """Strategy N is the only one that trades ACCOUNTN. `replay` is what observers received after the run."""

    strategy_id: int
    requests: list[Request] = field(default_factory=list)
    receipts: list[Receipt] = field(default_factory=list)
    replay: list[Receipt] = field(default_factory=list)
    termination_reasons: list[str] = field(default_factory=list)


class Setting(NamedTuple):
    """A limit, or the opening position of the symbol `name`, that took effect between the two times."""

    strategy_id: int
    name: str
    value: int
    start_time_ns: int
    end_time_ns: int


class Halt(NamedTuple):
    """A kill or a closed day, with the journal index of its start and of its end by group ID."""

    strategy_id: int
    start_indexes: dict[int, int]
    end_indexes: dict[int, int]


class LedgerRow(NamedTuple):
    day: int
    time_ns: int
    venue: str
    session_id: int
    epoch: int
    type: str
    strategy_id: int
    client_order_id: int
    symbol: str
    side: str
    quantity: int
    price: int
    execution_id: int


@dataclass
class Record:
    """`quorum_outages` are the time intervals in which the one-second limit does not apply.

    In `session_outages`, a FIX venue may hold an old logon, and the limit applies only to acks and denials.
    """

    strategies: list[StrategyRecord] = field(default_factory=list)
    settings: list[Setting] = field(default_factory=list)
    halts: list[Halt] = field(default_factory=list)
    quorum_outages: list[tuple[int, int]] = field(default_factory=list)
    session_outages: list[tuple[int, int]] = field(default_factory=list)
    faults: list[tuple[int, str]] = field(default_factory=list)
    ledger: list[LedgerRow] = field(default_factory=list)
    background_arrival_count: int = 0
    background_violations: list[str] = field(default_factory=list)
    final_positions: dict[tuple[str, str], int] = field(default_factory=dict)
    is_revoked_key_accepted: bool = False
    added_venue_listen_time_ns: int = 0

    def has_quorum(self, start_time_ns: int, end_time_ns: int) -> bool:
        return not any(start <= end_time_ns and start_time_ns <= end for start, end in self.quorum_outages)

    def has_sessions(self, start_time_ns: int, end_time_ns: int) -> bool:
        """A wait that outlasts a session outage is not exempt."""
        return not any(
            start - SECOND_NS <= start_time_ns and start <= end_time_ns <= end for start, end in self.session_outages
        )

    def add_session_outage(self, start_time_ns: int) -> None:
        self.session_outages.append((start_time_ns, start_time_ns + FIX_LOGON_TIMEOUT_NS + SECOND_NS))
