"""Shows that the checks can fail: each defect is inserted into a copy of a real record."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial

from rakestone import EventType, Reason

from . import checks
from .history import History
from .parallel import call_in_processes
from .record import SECOND_NS, Halt, Record

Check = Callable[[History], Iterator[str]]


def generate_defects(record: Record) -> Iterator[tuple[str, Check, Record]]:
    """Yield a description, the check that must fail and the defective record. `record` has one strategy."""
    (strategy,) = record.strategies

    def change_strategy(**changes: object) -> Record:
        return replace(record, strategies=[replace(strategy, **changes)])

    def change_limit(name: str, value: int) -> Record:
        return replace(record, settings=[s._replace(value=value) if s.name == name else s for s in record.settings])

    def check_duplicates(history: History) -> Iterator[str]:
        return checks.check_duplicates(history.record)

    fill = next(row for row in record.ledger if row.type == "FILLED")
    arrival = next(row for row in record.ledger if row.type == "NEW")
    ack = next(receipt for receipt in strategy.receipts if receipt.event.type is EventType.ACKED)
    request = next(request for request in strategy.requests if request.answer)

    ledger = [*record.ledger, fill._replace(execution_id=1)]
    yield "lost fill", checks.check_reports, replace(record, ledger=ledger)
    ledger = [row for row in record.ledger if row.type != "NEW" or row.time_ns > arrival.time_ns + SECOND_NS]
    yield "lost orders", checks.check_arrivals, replace(record, ledger=ledger)
    ledger = [row._replace(quantity=row.quantity + 1) if row is arrival else row for row in record.ledger]
    yield "changed quantity", checks.check_arrivals, replace(record, ledger=ledger)
    yield "duplicate arrival", check_duplicates, replace(record, ledger=[*record.ledger, arrival])
    ledger = [*record.ledger, arrival._replace(time_ns=arrival.time_ns + 3600 * SECOND_NS)]
    yield "late order", checks.check_late_orders, replace(record, ledger=ledger)
    usages = checks.list_limit_usages(History(record, strategy))
    peak_position = max(amount for name, amount, _, _ in usages if name == "long-position")
    yield "position limit exceeded by 1", checks.check_exposure, change_limit("long-position", peak_position - 1)
    yield "rate limit exceeded", checks.check_rate, change_limit("orders-per-second", 100)
    yield "gap in a replay", checks.check_sequences, change_strategy(replay=strategy.replay[:5] + strategy.replay[6:])
    denial = ack._replace(event=ack.event._replace(sequence=0, type=EventType.DENIED, reason=Reason.HALTED))
    yield "changed outcome", checks.check_retries, change_strategy(receipts=[*strategy.receipts, denial])
    denial = denial._replace(event=denial.event._replace(client_order_id=2**62, reason=Reason.ORDER_TOO_OLD))
    yield "shed denial without a run", checks.check_retries, change_strategy(receipts=[*strategy.receipts, denial])
    requests = [*strategy.requests, replace(request, arguments=request.arguments | {"quantity": 0})]
    yield "undetected conflict", checks.check_retries, change_strategy(requests=requests)
    requests = [*strategy.requests, replace(request, send_time_ns=0, answer_time_ns=SECOND_NS + 1)]
    yield "late answer", checks.check_waits, change_strategy(requests=requests)
    group_ids = {request.group_id for request in strategy.requests}
    halt = Halt(strategy.strategy_id, dict.fromkeys(group_ids, 0), dict.fromkeys(group_ids, 2**62))
    yield "admission during a kill", checks.check_halts, replace(record, halts=[halt])


def check_defects(history: History) -> dict[str, bool]:
    """Return, for each defect, whether its check reports a violation that `history` does not have."""
    record = replace(history.record, strategies=[history.strategy], ledger=history.ledger)
    baseline = History(record, history.strategy)

    def is_detected(check: Check, defective: Record) -> bool:
        return bool(set(check(History(defective, defective.strategies[0]))) - set(check(baseline)))

    defects = list(generate_defects(record))
    results = call_in_processes([partial(is_detected, check, defective) for _, check, defective in defects])
    return {description: result for (description, _, _), result in zip(defects, results, strict=True)}
