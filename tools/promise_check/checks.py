"""Checks a record against docs/using/guarantees.md. Each check yields a description of each violation."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

from rakestone import EventType, Reason

from .history import NOTIONAL_KEY, History, Step, get_event_key, get_request_key
from .parallel import call_in_processes
from .record import ADDED_VENUE, SECOND_NS, SYMBOLS, Receipt, Record, Request

ARRIVAL_METHODS = {"NEW": "submit_order", "CANCEL": "cancel_order", "REPLACE": "replace_order"}
INBOUND_COLUMNS = ("type", "session", "epoch", "strategy", "client_order_id")
EXECUTION_SIGNS = {"FILLED": 1, "BUSTED": -1}
REFUSAL_REASONS = ("SESSION_DOWN", "ORDER_TOO_OLD", "ALLOCATION_UNAVAILABLE", "CAPACITY", "VENUE_BREAK")
SHED_REASONS = (Reason.ORDER_TOO_OLD, Reason.UNKNOWN_ORDER)
MAX_ORDER_AGE_NS = SECOND_NS * 9 // 10
SEND_DEADLINE_NS = 3 * SECOND_NS
EXPECTED_TERMINATIONS = ("WRONG_TRADING_DAY", "KEY_REVOKED", "REFUSED")


def check_arrivals(history: History) -> Iterator[str]:
    """Promise 1: only acked requests reach a venue, unchanged, and an acked order arrives or is canceled."""
    finished_keys = {get_request_key(r) for r in history.events.values() if r.event.type is EventType.CANCELED}
    for row in history.ledger:
        if row.type in ARRIVAL_METHODS and row.client_order_id:
            key = (row.day, history.group_ids[row.venue], row.client_order_id)
            finished_keys.add(key)
            request, outcome = history.originals.get(key), history.outcomes.get(key)
            if not request or not outcome or outcome.type is not EventType.ACKED:
                yield f"{row} has the outcome {outcome}"
            elif request.method != ARRIVAL_METHODS[row.type] or any(
                getattr(row, name) != getattr(value, "name", value)
                for name, value in request.arguments.items()
                if name in row._fields
            ):
                yield f"{row} differs from {request}"
    for key, order in history.orders.items():
        if history.originals[key].method == "submit_order" and key not in finished_keys:
            yield f"acked order {key} neither arrived nor was canceled"
        if any(order.compute_reservation().values()):
            yield f"order {key} is open after the day's close: {order}"


def check_reports(history: History) -> Iterator[str]:
    """Promise 1: the strategy receives each report of a venue once, and its positions include each execution."""
    differences: Counter[tuple[object, ...]] = Counter()
    positions = Counter({setting.name: setting.value for setting in history.settings})
    for row in history.ledger:
        execution = (row.execution_id, row.quantity, row.price) if row.execution_id else ()
        differences[row.type, row.day, row.client_order_id, execution] += 1
        positions[row.symbol] += EXECUTION_SIGNS.get(row.type, 0) * row.quantity * (1 if row.side == "BUY" else -1)
    for _, day, event in history.events.values():
        execution = (event.execution_id, event.quantity, event.price) if event.execution_id else ()
        differences[event.type.name, day, event.client_order_id, execution] -= 1
    for key, difference in differences.items():
        is_venue_only = key[0] in ("ACCEPTED", "REJECTED", "REPLACED", *EXECUTION_SIGNS)
        if (is_venue_only and difference) or (key[0] == "CANCELED" and difference > 0):
            yield f"ledger row count minus event count is {difference} for {key}"
    for symbol in SYMBOLS:
        position = history.record.final_positions.get((f"ACCOUNT{history.strategy.strategy_id}", symbol), 0)
        if position != positions[symbol]:
            yield f"the position in {symbol} is {position}, expected {positions[symbol]}"


def find_duplicates(rows: Iterable[tuple[Any, ...]]) -> Iterator[str]:
    """`rows` have the INBOUND_COLUMNS of one venue and day. The export of each day has the logons of all days."""
    keys: set[tuple[int, int]] = set()
    epochs: Counter[object] = Counter()
    for row in rows:
        row_type, session_id, epoch, strategy_id, client_order_id = row
        if row_type == "LOGON":
            epochs[session_id] = max(epochs[session_id], int(epoch))
        elif row_type in ARRIVAL_METHODS and int(client_order_id or 0):
            key = (int(strategy_id), int(client_order_id))
            if key in keys or int(epoch) < epochs[session_id]:
                yield f"{row} repeats an ID or precedes epoch {epochs[session_id]}"
            keys.add(key)


def check_duplicates(record: Record) -> Iterator[str]:
    """Promise 2, for the background load too: an ID arrives once, and never from a superseded epoch."""
    yield from record.background_violations
    for day, venue in {(row.day, row.venue) for row in record.ledger}:
        rows = [row for row in record.ledger if (row.day, row.venue) == (day, venue)]
        yield from find_duplicates((r.type, r.session_id, r.epoch, r.strategy_id, r.client_order_id) for r in rows)


def list_admissions(steps: list[Step]) -> list[tuple[int, Step, Request]]:
    return [
        (index, step, step.request)
        for index, step in enumerate(steps)
        if step.receipt.event.type is EventType.ACKED and step.request and "quantity" in step.request.arguments
    ]


def compute_least_exposure(steps: list[Step], key: tuple[str, str], request: Request, answer_time_ns: int) -> int:
    """Return a lower bound of another group's exposure while `request` was in flight."""
    first_index = bisect_left(steps, request.send_time_ns, key=lambda step: step.receipt.time_ns) - 1
    end_index = bisect_right(steps, answer_time_ns, key=lambda step: step.earliest_time_ns)
    amounts = [
        step.exposure[key] if key != NOTIONAL_KEY or step.receipt.day == request.day else 0
        for step in steps[max(0, first_index) : end_index]
    ]
    return min([*amounts, 0] if first_index < 0 else amounts, default=0)


def list_limit_usages(history: History) -> Iterator[tuple[str, int, int, Request]]:
    """Yield the limit's name, the exposure and the limit for each exposure that an admission increased."""
    for steps in history.steps.values():
        other_groups = [other for other in history.steps.values() if other is not steps]
        for index, step, request in list_admissions(steps):
            interval = (request.send_time_ns, step.receipt.time_ns)
            for key, amount in step.exposure.items():
                if amount > (steps[index - 1].exposure[key] if index else 0):
                    name, symbol = key
                    amount += sum(compute_least_exposure(other, key, request, interval[1]) for other in other_groups)
                    sign = 1 if name == "long-position" else -1
                    amount += min((sign * value for value in history.list_values(symbol, *interval)), default=0)
                    yield name, amount, max(history.list_values(name, *interval)), request


def check_exposure(history: History) -> Iterator[str]:
    """Promise 3: no admission takes an exposure over its limit, or adds to an excess."""
    for name, amount, limit, request in list_limit_usages(history):
        if amount > limit:
            yield f"{name} is {amount} with a limit of {limit} after {request}"


def check_denials(history: History) -> Iterator[str]:
    """With one group, a notional denial states exactly the exposure that follows from the events."""
    if len(history.steps) == 1:
        for step in next(iter(history.steps.values())):
            event = step.receipt.event
            if event.reason is Reason.NOTIONAL_LIMIT and not (
                step.exposure[NOTIONAL_KEY] == event.used_amount > event.limit_amount - event.requested_amount
            ):
                yield f"the notional is {step.exposure[NOTIONAL_KEY]} at {event}"


def check_rate(history: History) -> Iterator[str]:
    """Promise 3: the rate limit holds in each group's journal time, and over all groups on the host's clock."""
    groups = [list_admissions(steps) for steps in history.steps.values()]
    timelines = [
        [(step.receipt.event.journal_time_ns,) * 2 + (step, request) for _, step, request in group] for group in groups
    ]
    timelines.append([(s.receipt.time_ns, r.send_time_ns, s, r) for group in groups for _, s, r in group])
    for timeline in timelines:
        timeline.sort(key=lambda entry: entry[0])
        for index, (end_time_ns, _, step, request) in enumerate(timeline):
            start_time_ns = end_time_ns - SECOND_NS
            limit = max(history.list_values("orders-per-second", request.send_time_ns - SECOND_NS, step.receipt[0]))
            first_index = bisect_right(timeline, start_time_ns, key=lambda entry: entry[0])
            if index - first_index >= limit:
                count = sum(entry[1] > start_time_ns for entry in timeline[first_index : index + 1])
                if count > limit:
                    yield f"{count} admissions in one second with a limit of {limit} at {request}"


def check_sequences(history: History) -> Iterator[str]:
    """Promise 4: events are dense and in journal order, and every resume and replay delivers the same ones."""
    for (day, group_id, sequence), receipt in history.events.items():
        previous = history.events.get((day, group_id, sequence - 1))
        if sequence > 1 and (not previous or previous.event.journal_index > receipt.event.journal_index):
            yield f"{receipt} follows {previous}"
    for receipt in history.strategy.receipts + history.strategy.replay:
        if receipt.event.sequence and receipt.event != history.events[get_event_key(receipt)].event:
            yield f"{receipt} was first delivered as {history.events[get_event_key(receipt)]}"
    if len(history.strategy.replay) != len(history.events):
        yield f"the final replay has {len(history.strategy.replay)} of {len(history.events)} events"
    for reason in history.strategy.termination_reasons:
        if not reason.startswith(EXPECTED_TERMINATIONS):
            yield f"a client ended with {reason}"


def is_shed_denial(history: History, receipt: Receipt) -> bool:
    """A shed request has no sequenced outcome, but a denial of a higher ID was journaled no later than its answer."""
    day, group_id, client_order_id = get_request_key(receipt)
    return receipt.event.reason in SHED_REASONS and any(
        key[:2] == (day, group_id)
        and key[2] > client_order_id
        and outcome.reason in SHED_REASONS
        and outcome.journal_index <= receipt.event.journal_index
        for key, outcome in history.outcomes.items()
    )


def check_retries(history: History) -> Iterator[str]:
    """Promise 5: an ID has one outcome, which a retry returns. Exactly the requests with other fields conflict."""
    for receipt in history.strategy.receipts:
        event, outcome = receipt.event, history.outcomes.get(get_request_key(receipt))
        is_outcome = event.type in (EventType.ACKED, EventType.DENIED)
        if not outcome and is_shed_denial(history, receipt):
            continue
        if is_outcome and (not outcome or event not in (outcome, outcome._replace(sequence=0))):
            yield f"{event} differs from the outcome {outcome}"
    for request in history.strategy.requests:
        original = history.originals[request.day, request.group_id, request.client_order_id]
        is_conflict = request.arguments != original.arguments
        if request.answer and is_conflict != (request.answer.type is EventType.ID_CONFLICT):
            yield f"{request} has the wrong answer for the original {original}"


def get_listen_time_ns(history: History, venue: str) -> int:
    """ADDED_VENUE starts after its sessions exist, and the one-second limit applies once it listens."""
    return history.record.added_venue_listen_time_ns if venue == ADDED_VENUE else 0


def list_waits(history: History) -> Iterator[tuple[int, Request]]:
    """Yield the time to each answer and to each arrival at a venue, except while a group had no quorum."""
    waits = [(r.send_time_ns, r.answer_time_ns, r) for r in history.strategy.requests]
    attempts_by_key: defaultdict[tuple[int, int, int], list[Request]] = defaultdict(list)
    for request in history.strategy.requests:
        attempts_by_key[request.day, request.group_id, request.client_order_id].append(request)
    for row in history.ledger:
        key = (row.day, history.group_ids[row.venue], row.client_order_id)
        attempts = [request for request in attempts_by_key[key] if request.send_time_ns <= row.time_ns]
        if attempts and row.type in ARRIVAL_METHODS:
            # If a client instance ended without the answer, the wait starts when the next instance resends.
            request = next((request for request in attempts if request.answer), attempts[-1])
            start_time_ns = max(request.send_time_ns, get_listen_time_ns(history, row.venue))
            if history.record.has_sessions(start_time_ns, row.time_ns):
                waits.append((start_time_ns, row.time_ns, request))
    for start_time_ns, end_time_ns, request in waits:
        if history.record.has_quorum(start_time_ns, end_time_ns):
            yield end_time_ns - start_time_ns, request


def check_waits(history: History) -> Iterator[str]:
    """Promise 5: no request waits for more than one second, or until it is denied for its age."""
    for wait_ns, request in list_waits(history):
        is_expired = request.answer and request.answer.reason is Reason.ORDER_TOO_OLD
        if wait_ns > (MAX_ORDER_AGE_NS if is_expired else SECOND_NS):
            yield f"a wait of {wait_ns // 10**6} ms for {request}"


def check_refusals(history: History) -> Iterator[str]:
    """Promise 5: a venue's orders are refused for at most one second."""
    start_times: dict[str, int] = {}
    for request in history.strategy.requests:
        if request.method == "submit_order" and request.answer and request.answer.sequence:
            venue = request.arguments["venue"]
            interval = (request.send_time_ns, request.answer_time_ns)
            is_exempt = (
                request.send_time_ns < get_listen_time_ns(history, venue)
                or not history.record.has_quorum(*interval)
                or (request.answer.reason is Reason.SESSION_DOWN and not history.record.has_sessions(*interval))
            )
            if is_exempt or request.answer.reason.name not in REFUSAL_REASONS:
                start_times.pop(venue, None)
            elif request.answer_time_ns - start_times.setdefault(venue, request.send_time_ns) > SECOND_NS:
                yield f"orders were refused from time {start_times[venue]} until {request}"


def check_late_orders(history: History) -> Iterator[str]:
    """No order arrives after its maximum age and send deadline, and none is canceled for that deadline before it."""
    send_times: defaultdict[tuple[int, int, int], list[int]] = defaultdict(list)
    for request in history.strategy.requests:
        send_times[request.day, request.group_id, request.client_order_id].append(request.send_time_ns)
    for row in history.ledger:
        times_ns = send_times[row.day, history.group_ids[row.venue], row.client_order_id]
        is_timely = any(0 <= row.time_ns - time_ns <= MAX_ORDER_AGE_NS + SEND_DEADLINE_NS for time_ns in times_ns)
        if row.type == "NEW" and not is_timely:
            yield f"{row} was submitted at {times_ns}"
    for receipt in history.events.values():
        if receipt.event.reason is Reason.SEND_DEADLINE:
            age_ns = receipt.time_ns - send_times[get_request_key(receipt)][0]
            if age_ns < SEND_DEADLINE_NS:
                yield f"{receipt} came {age_ns // 10**6} ms after its request"


def check_halts(history: History) -> Iterator[str]:
    """Nothing is admitted during a kill or while the day is closed."""
    for group_id, steps in history.steps.items():
        for _, step, request in list_admissions(steps):
            for strategy_id, start_indexes, end_indexes in history.record.halts:
                is_in_scope = strategy_id == history.strategy.strategy_id
                if is_in_scope and start_indexes[group_id] < step.receipt.event.journal_index < end_indexes[group_id]:
                    yield f"{request} was admitted after the halt at index {start_indexes[group_id]}"


STRATEGY_CHECKS = (
    check_arrivals,
    check_reports,
    check_exposure,
    check_denials,
    check_rate,
    check_sequences,
    check_retries,
    check_waits,
    check_refusals,
    check_late_orders,
    check_halts,
)


def find_violations(record: Record, histories: list[History]) -> dict[str, list[str]]:
    """Return the violations by the name of their check."""

    def run_check(check: Callable[[History], Iterator[str]]) -> list[str]:
        return [f"strategy {history.strategy.strategy_id}: {text}" for history in histories for text in check(history)]

    results = call_in_processes([partial(run_check, check) for check in STRATEGY_CHECKS])
    violations = {check.__name__: result for check, result in zip(STRATEGY_CHECKS, results, strict=True)}
    violations["check_duplicates"] = list(check_duplicates(record))
    violations["check_revocation"] = ["a revoked key logged on"] if record.is_revoked_key_accepted else []
    return violations
