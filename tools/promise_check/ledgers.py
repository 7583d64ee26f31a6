"""Reads the venues' ledgers. The background load's millions of rows are checked while they are read, and not kept."""

import csv
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from operator import itemgetter
from pathlib import Path

from cluster_control import read_configuration
from rakestone import parse_price

from .checks import ARRIVAL_METHODS, INBOUND_COLUMNS, find_duplicates
from .cluster import Cluster
from .record import LedgerRow, Record


def parse_row(day: int, row: dict[str, str]) -> LedgerRow:
    return LedgerRow(
        day=day,
        time_ns=int(row["time_ns"]),
        venue=row["venue"],
        session_id=int(row["session"]),
        epoch=int(row["epoch"] or 0),
        type=row["type"],
        strategy_id=int(row["strategy"] or 0),
        client_order_id=int(row["client_order_id"] or 0),
        symbol=row["symbol"],
        side=row["side"],
        quantity=int(row["quantity"] or 0),
        price=parse_price(row["price"] or "0"),
        execution_id=int(row["execution_id"] or 0),
    )


def read_ledger(launcher: Path, directory: Path, strategy_ids: set[str], day: int, venue: str) -> Record:
    """Return a record with the logons and the rows of `strategy_ids`, and with the other strategies' violations."""
    output_directory = directory / f"ledger-{day}-{venue}"
    Cluster(launcher, directory).run_command(f"export-ledger --day {day} --venue {venue} --output", output_directory)
    part = Record()
    with (output_directory / "venue.csv").open(newline="") as file:
        reader = csv.reader(file)
        names = next(reader)
        type_index, strategy_index = names.index("type"), names.index("strategy")
        get_inbound_values = itemgetter(*map(names.index, INBOUND_COLUMNS))

        def read_background_rows() -> Iterator[tuple[str, ...]]:
            for values in reader:
                is_logon, is_recorded = values[type_index] == "LOGON", values[strategy_index] in strategy_ids
                if is_logon or is_recorded:
                    part.ledger.append(parse_row(day, dict(zip(names, values, strict=True))))
                if is_logon or (not is_recorded and values[type_index] in ARRIVAL_METHODS):
                    part.background_arrival_count += not is_logon
                    yield get_inbound_values(values)

        part.background_violations = [f"{venue}, {day}: {text}" for text in find_duplicates(read_background_rows())]
    return part


def read_ledgers(cluster: Cluster, record: Record) -> None:
    strategy_ids = {str(strategy.strategy_id) for strategy in record.strategies}
    venues = [venue["name"] for venue in read_configuration(cluster.directory)["venues"]]
    for day in sorted({request.day for request in record.strategies[0].requests}):
        with ProcessPoolExecutor(len(venues)) as processes:
            read_venue = partial(read_ledger, cluster.launcher, cluster.directory, strategy_ids, day)
            for part in processes.map(read_venue, venues):
                record.ledger += part.ledger
                record.background_arrival_count += part.background_arrival_count
                record.background_violations += part.background_violations
